package durable

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

// fixedFile is on a disk whose chmod fails.
type fixedFile struct {
	has fs.FileMode
	err error
}

func (f fixedFile) Chmod(fs.FileMode) error { return f.err }

func (f fixedFile) Stat() (fs.FileInfo, error) { return fstest.MapFS{"f": {Mode: f.has}}.Stat("f") }

func TestARefusedChmodStopsOnlyASecretThatOthersCouldRead(t *testing.T) {
	for _, c := range []struct {
		mode mode
		file fixedFile
		ok   bool
	}{
		{mode{perm: 0o644}, fixedFile{0o640, syscall.EPERM}, true},
		{mode{perm: 0o600}, fixedFile{0o755, syscall.EOPNOTSUPP}, true},
		{mode{perm: 0o600, secret: true}, fixedFile{0o600, syscall.EPERM}, true},
		{mode{perm: 0o600, secret: true}, fixedFile{0o644, syscall.EPERM}, false},
		{mode{perm: 0o644}, fixedFile{0o644, syscall.EIO}, false},
	} {
		if err := c.mode.apply(c.file); (err == nil) != c.ok {
			t.Errorf("%+v on %+v gave %v", c.mode, c.file, err)
		}
	}
}
