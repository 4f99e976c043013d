package v1

// StreamPadding is the type of a bidirectional stream whose bytes have no meaning. A receiver resets it, as any unknown type.
const StreamPadding = 0x2f
