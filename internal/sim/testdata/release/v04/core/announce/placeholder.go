// scripts/extract-release-core fills this directory. This file lets `go mod tidy` find the package before that.

package announce
