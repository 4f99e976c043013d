package v1

// Probe is PROBE, in either direction and in each Version. 0 means unknown.
type Probe struct{ BitsPerSecond, RoundTripMilliseconds uint64 }

// AppendProbe appends a PROBE.
func (v Version) AppendProbe(buffer []byte, message Probe) []byte {
	return v.appendIntegerMessage(buffer, message.BitsPerSecond, message.RoundTripMilliseconds)
}

// ParseProbe decodes a PROBE.
func (v Version) ParseProbe(buffer []byte, message *Probe) (byteCount int, err error) {
	d := decoder{version: v}
	d.startMessage(buffer)
	*message = Probe{BitsPerSecond: d.readVarint("bitrate"), RoundTripMilliseconds: d.readVarint("RTT")}
	return d.getResult()
}
