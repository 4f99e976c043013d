package v1

// On a session with the client extensions, a relay may write EchoRequest on its first announce stream, after the ANNOUNCE_REQUEST.
// The client answers each with an Ended of EchoSuffix, which follows the Ended of every broadcast that it has ended so far.
const (
	EchoRequest byte = 0
	EchoSuffix       = ".relaymesh/echo" // It is reserved, so no broadcast has it.
)
