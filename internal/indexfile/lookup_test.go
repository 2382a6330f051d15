package indexfile

import (
	"io"
	"strings"
	"testing"
)

func TestALookupFindsAPackageThatIsAbsentOrHasOtherBytes(t *testing.T) {
	sum, other := strings.Repeat("a", 64), strings.Repeat("b", 64)
	for _, c := range []struct{ list, text, pkg string }{
		{"r/dists/s/Packages", "Description: unpacks x.tar.gz\nFilename: pool/a.deb\nSHA256: " + sum, "r/pool/a.deb"},
		{"r/dists/s/Sources", "Package: a\nChecksums-Sha256:\n " + sum + " 1 a.dsc\nDirectory: pool", "r/pool/a.dsc"},
		{"r/repodata/primary.xml", "<checksum>" + sum + `</checksum><location href="p/a.rpm"/><rpm:sourcerpm>a.src.rpm</rpm:sourcerpm>`, "r/p/a.rpm"},
		{"r/core.db", "%FILENAME%\na.pkg.tar.zst\n\n%SHA256SUM%\n" + sum, "r/a.pkg.tar.zst"},
	} {
		for _, held := range []string{sum, other, ""} {
			l := Lookup{
				Open: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(c.text)), nil },
				Sum:  func(path string) (string, error) { return map[string]string{c.pkg: held}[path], nil },
			}
			if err := l.Check([]string{c.list}, ""); (err == nil) != (held == sum) {
				t.Errorf("%s, with a package of hash %q: %v", c.list, held, err)
			}
		}
	}
}
