// Package testsupport has the fixtures that the tests of several packages share.
package testsupport

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
)

// LimitParallelTests sets the default of -parallel to one test per coresPerTest cores, and at least 2. Call it in TestMain.
func LimitParallelTests(coresPerTest int) {
	_ = flag.Set("test.parallel", strconv.Itoa(max(2, runtime.NumCPU()/coresPerTest))) // The flag exists, and the value is valid.
}

// RunWithBinary builds relaymesh in a temporary directory, stores its path in binaryPath, and runs the tests.
func RunWithBinary(m *testing.M, binaryPath *string) {
	directory, err := os.MkdirTemp("", "relaymesh-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	*binaryPath = filepath.Join(directory, "relaymesh")
	if output, err := exec.Command("go", "build", "-o", *binaryPath, "github.com/relaymesh/relaymesh/cmd/relaymesh").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build relaymesh: %v\n%s", err, output))
	}
	m.Run()
}
