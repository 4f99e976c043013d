package testsupport

import "os"

// UsesBuiltinClientStack reports whether the environment selects that stack, as it does for the relay processes of a test.
func UsesBuiltinClientStack() bool { return os.Getenv("RELAYMESH_CLIENT_STACK") == "builtin" }
