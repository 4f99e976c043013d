package v1

// Probe is PROBE, in either direction and in each Version. 0 means unknown.
type Probe struct{ BitsPerSecond, RoundTripMilliseconds uint64 }

// AppendProbe appends a PROBE.
func AppendProbe(buffer []byte, message Probe) []byte {
	return appendIntegerMessage(buffer, message.BitsPerSecond, message.RoundTripMilliseconds)
}

// ParseProbe decodes a PROBE.
func ParseProbe(buffer []byte, message *Probe) (byteCount int, err error) {
	var d decoder
	d.startMessage(buffer)
	*message = Probe{BitsPerSecond: d.readVarint("bitrate"), RoundTripMilliseconds: d.readVarint("RTT")}
	return d.getResult()
}
