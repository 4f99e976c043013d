package main

import (
	"fmt"
	"runtime"

	"github.com/relaymesh/relaymesh/internal/admin"
)

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("relaymesh %s %s %s/%s\n", admin.GetBuildVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
