package hook

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/format/object"
)

// trustKeys gives dnf 5 a source's local keys for checking its index. dnf would ask each user about them
// for each cache, and fail with no terminal. librepo reads either GnuPG's keyring or, if built with rpm's
// checker, a file for each key.
func (c dnfCache) trustKeys(gpgkey string) error {
	var keys [][]byte
	for _, url := range strings.Fields(strings.ReplaceAll(gpgkey, ",", " ")) {
		file, isLocal := strings.CutPrefix(url, "file://")
		if !isLocal {
			return nil
		}
		more, err := setup.ReadCertificates(file)
		if err != nil {
			return err
		}
		keys = append(keys, more...)
	}
	dir := c.name() + "/pubring/"
	ring, all := filepath.Join(c.dir, dir, "pubring.gpg"), bytes.Join(keys, nil)
	if held, _ := os.ReadFile(ring); len(keys) == 0 || bytes.Equal(held, all) { // one that can't be read is written again
		return nil
	}
	if err := pinlist.MakeFolder(ring); err != nil {
		return err
	}
	for _, old := range append(c.glob(dir+"*.pub"), c.glob(dir+"pubring.kbx*")...) {
		if err := os.RemoveAll(old); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := durable.WriteFile(filepath.Join(c.dir, dir, shortSum(key)+".pub"), key, 0o644); err != nil {
			return err
		}
	}
	return durable.WriteFile(ring, all, 0o644)
}

func shortSum(data []byte) string { return object.Sum(data).String()[:16] }
