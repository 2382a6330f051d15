package publish

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

func TestWhatTarProgramsWriteIsAccepted(t *testing.T) {
	t.Parallel()
	u := &user{t: t, dir: t.TempDir()}

	u.write("a/b", randomText(1, 5000))
	u.write("a/é "+strings.Repeat("n", 90), "1")
	u.write("sparse", "start")
	check(t, errors.Join(os.Truncate(u.at("sparse"), 1<<20), os.Link(u.at("a/b"), u.at("hard")), os.Symlink("a/b", u.at("soft")), os.Mkdir(u.at("empty"), 0o755)))
	want := map[string]string(readTree(t, u.dir))

	for _, line := range []string{
		"tar", "tar --format=v7", "tar --format=ustar", "tar --format=oldgnu -S", "tar --format=posix --xattrs --acls", "tar -S",
		"tar --format=posix -S --sparse-version=0.0", "tar --format=posix -S --sparse-version=0.1", "tar --format=posix -S",
		"tar -V label", "tar --format=posix -V label", "tar -G", "tar --format=posix -G", "tar -b 1", "tar -b 256", "tar --hard-dereference",
		"tar --mtime=@0 --owner=0 --sort=name", "tar --mtime=@-5", "tar --mtime=@9999999999 --owner=x:9999999", "tar -z", "tar -j", "tar -J", "tar --zstd",
		"bsdtar", "bsdtar --format=pax", "bsdtar --format=gnutar", "bsdtar --format=ustar", "bsdtar --format=v7",
		"bsdtar -z", "bsdtar -j", "bsdtar -J", "bsdtar --zstd",
	} {
		t.Run(line, func(t *testing.T) {
			words := strings.Fields(line)
			archive, err := exec.Command(words[0], append(words[1:], "-cf", "-", "-C", u.dir, ".")...).Output()
			if err != nil {
				testhost.Lacks(t, "this machine can't write it: ", err)
			}
			got, err := unpack(t, t.TempDir(), archive)
			if diff := cmp.Diff(want, got); err != nil || diff != "" {
				t.Fatal(err, diff)
			}
			content := len(strings.TrimRight(string(archive), "\x00"))
			for _, end := range []int{content / 2, content - 1} {
				if _, err := unpack(t, t.TempDir(), archive[:end]); err == nil {
					t.Errorf("it was accepted though cut at %d of %d", end, content)
				}
			}
			if _, err := unpack(t, t.TempDir(), append(archive, archive...)); err == nil {
				t.Error("the second of two archives was passed over")
			}
		})
	}
}
