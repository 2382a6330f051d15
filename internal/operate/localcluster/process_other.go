//go:build !linux

package localcluster

import "syscall"

// childAttributes leaves a node in this process's group, so that it ends with the terminal.
func childAttributes() *syscall.SysProcAttr { return nil }
