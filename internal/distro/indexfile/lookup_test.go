package indexfile

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/ulikunitz/xz"

	"github.com/harborline/slipway/internal/testutil/testrepo"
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

func TestALookupPassesOnlyAListThatItHasRead(t *testing.T) {
	var packed strings.Builder
	w := testrepo.Must(xz.WriterConfig{BlockSize: 1001, DictCap: 1 << 16}.NewWriter(&packed))
	testrepo.Must(io.WriteString(w, strings.Repeat("Package: a\n", 500)+"Filename: a.deb\n"))
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	list := packed.String()
	for i, c := range []struct{ text, sum, want string }{
		{list, "any", "<nil>"},
		{list, "", `names "a.deb"`},
		{list[:len(list)/2], "any", "can't be searched"},
		{list + list, "any", "can't be searched"},
		{strings.Repeat(strings.Repeat("x", 1023)+"\n", maxKept/1024+1) + "Filename: a.deb", "", `names "a.deb"`},
		{strings.Repeat("Filename: "+strings.Repeat("x", 1020)+".deb\n", maxKept/1024+1), "any", "can't be searched"},
	} {
		l := Lookup{
			Open: func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(c.text)), nil },
			Sum:  func(string) (string, error) { return c.sum, nil },
		}
		if err := l.Check([]string{"Packages.xz"}, ""); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}
