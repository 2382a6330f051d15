package indexfile

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/filename"
)

// Otherwise an immutable pattern could bind it, and its repository could never change.
func TestEveryIndexThatIsParsedIsRewrittenAndSoIsItsSignature(t *testing.T) {
	parsed := 0
	for _, stem := range []string{"InRelease", "Release", "Packages", "Sources", "repodata/repomd.xml", "repodata.json", "current_repodata.json", "el-9.db", "el-9.files.tar"} {
		for _, extension := range slices.Concat([]string{""}, compressions, unreadCompressions) {
			name := "r/" + stem + extension
			format := FormatOf(name)
			if format == None {
				continue
			}
			parsed++
			if signature := SignatureOf(format, name); !filename.IsRewritten(name) || signature != "" && !filename.IsRewritten(signature) {
				t.Errorf("%s or its signature is not rewritten", name)
			}
		}
	}
	if parsed < 40 {
		t.Errorf("only %d names are parsed", parsed)
	}
}
