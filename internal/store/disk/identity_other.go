//go:build !linux

package disk

import (
	"fmt"
	"os"
	"syscall"
)

func creation(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "inode %d\n", info.Sys().(*syscall.Stat_t).Ino), nil
}

// KeepsCreation reports false, since times of creation are read only on Linux.
func KeepsCreation(string) bool { return false }
