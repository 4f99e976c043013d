package quic

// Limits are what the remote side may have open and unread. They are bounds, not allocations.
type Limits struct {
	// StreamCount applies to the incoming streams of each direction.
	StreamCount                              int64
	StreamWindowBytes, ConnectionWindowBytes int64
}

var (
	relayLimits = Limits{StreamCount: MaxStreamCount, StreamWindowBytes: streamWindow, ConnectionWindowBytes: connectionWindow}
	// unauthenticatedLimits has a stream window above the connection's, since every later stream starts with it too.
	unauthenticatedLimits = Limits{StreamCount: 16, StreamWindowBytes: 1 << 20, ConnectionWindowBytes: 64 << 10}
)

// These replace maxTrackedPacketCount for a client.
const (
	unauthenticatedPacketCount = 128
	clientPacketCount          = 1 << 13
)

// maxClientHeldBytes is flowControl.maxHeldBytes for a client, which can leave one frame unacknowledged and grant any credit.
const maxClientHeldBytes = 8 << 20

// windowBytesPerFragment is less than a full packet, so only a sender of tiny frames meets the connection's limit of fragments.
const windowBytesPerFragment = 1024

func (c *Config) getInitialLimits() *Limits {
	if c.Clients != nil {
		return &unauthenticatedLimits
	}
	return &relayLimits
}

// RaiseLimits is for a client that has been authenticated. It lowers no limit.
func (c *Connection) RaiseLimits(limits Limits) {
	t := &c.streams
	t.maxStreamCount, t.streamWindow = max(t.maxStreamCount, limits.StreamCount), max(t.streamWindow, limits.StreamWindowBytes)
	t.flow.window, c.maxPacketCount = max(t.flow.window, limits.ConnectionWindowBytes), max(c.maxPacketCount, clientPacketCount)
	t.flow.renewCredit()
	for direction := range t.counts {
		t.counts[direction].renewCredit(t.maxStreamCount)
	}
}

// getCreditStep returns the consumed bytes per MAX_DATA or MAX_STREAM_DATA frame.
func getCreditStep(windowBytes int64) int64 { return min(windowBytes/4, creditStepBytes) }
