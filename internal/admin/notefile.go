package admin

import (
	"os"

	"github.com/harborline/slipway/internal/config"
)

// noteFile returns where some notes on a key are kept. That is beside the key itself, so that every
// symlink to it finds them, unless they are already beside the link or the key's folder is read-only.
func noteFile(keyFile, suffix string) string {
	besideLink := keyFile + suffix
	besideKey := config.LinkTarget(keyFile) + suffix
	for _, name := range []string{besideLink, besideKey} {
		if _, err := os.Lstat(name); err == nil {
			return name
		}
	}
	if besideKey == besideLink || checkWritable(besideKey) != nil {
		return besideLink
	}
	return besideKey
}

func isDangling(link string) bool {
	_, notThere := os.Lstat(link)
	_, unreachable := os.Stat(link)
	return notThere == nil && unreachable != nil
}
