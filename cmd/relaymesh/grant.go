package main

// grantFlags state what the holder of a token or a client certificate may do.
type grantFlags struct {
	Root string   `placeholder:"PATH" help:"Path to which the prefixes are relative."`
	Put  []string `sep:"none" placeholder:"PREFIX" help:"Prefix that the holder may publish to (repeatable; \"\" for everything)."`
	Get  []string `sep:"none" placeholder:"PREFIX" help:"Prefix that the holder may subscribe to (repeatable; \"\" for everything)."`
}
