package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/release"
)

func init() { register(newVersionCommand) }

type buildResult struct {
	Version  string `json:"version"`
	Commit   string `json:"commit,omitempty"` // if it was built in a git checkout
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func thisBuild() buildResult {
	build := buildResult{Version: release.Version, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's release",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := thisBuild()
			return printResult(cmd, build, fmt.Sprintf("slipway %s %s %s", build.Version, build.Go, build.Platform))
		},
	}
}
