package moqt

// The setup options.
const (
	OptionPath           = 0x01
	OptionToken          = 0x03
	OptionAuthority      = 0x05
	OptionImplementation = 0x07
	// OptionHopID is from draft-lcurley-moq-cluster. The relay only reads it, so that extension is not negotiated.
	OptionHopID = 0x40b54
)

// Setup is what a server needs of the options of a client's SETUP.
type Setup struct {
	Path  string // With the query. It is empty over WebTransport.
	Token string // The value of the last token.
	HopID uint64 // It identifies the client across its sessions, or is 0.
	// HasPath and HasAuthority are set also for an empty option. Neither is allowed over WebTransport.
	HasPath, HasAuthority bool
}

// ParseSetup decodes the Properties of a SETUP. It ignores unknown options.
func ParseSetup(options Pairs) (setup Setup, err error) {
	var r reader
	for option := range options.IteratePairs() {
		switch option.Type {
		case OptionPath:
			setup.Path, setup.HasPath = string(option.Bytes), true
		case OptionAuthority:
			setup.HasAuthority = true
		case OptionHopID:
			setup.HopID = option.Number
		case OptionToken:
			aliasType, value := r.readToken(option.Bytes)
			if setup.Token = string(value); aliasType == aliasDelete || aliasType == aliasUse {
				r.fail("a token of SETUP has the alias type %d, which refers to an earlier one", aliasType)
			}
		}
	}
	return setup, r.err
}
