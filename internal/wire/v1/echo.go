package v1

// On a session with the client extensions, a relay may write EchoRequest on its first announce stream, after the ANNOUNCE_REQUEST.
// The client answers each with an Ended of EchoSuffix, which follows the Ended of every broadcast that it has ended so far.
const (
	EchoRequest byte = 0
	EchoSuffix       = ".relaymesh/echo" // It is reserved, so no broadcast has it.
)

// MoveReport is the byte that such a client writes on the stream of a GOAWAY once another relay has answered. It resets the stream when its move is over.
const MoveReport byte = 0
