//go:build mutation

package mutation

import "os"

var activeRule = Rule(os.Getenv("RELAYMESH_MUTATION"))

// Set switches rule off and all others on. It is not safe while a core runs.
func Set(rule Rule) { activeRule = rule }

// IsActive reports whether rule is switched off.
func IsActive(rule Rule) bool { return activeRule == rule }
