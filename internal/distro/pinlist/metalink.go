package pinlist

import (
	"fmt"
	"html"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// DnfIndex is the file that dnf starts from. It has the hashes of the lists, which have those of the packages.
const DnfIndex = "repodata/repomd.xml"

// Metalink returns a list from which dnf takes only an index with that hash.
// It declares no namespace, which [Read] would take for a server.
func Metalink(urls []string, index object.ID) string {
	var text strings.Builder
	fmt.Fprintf(&text, `<metalink version="3.0"><files><file name="repomd.xml">
<verification><hash type="sha256">%s</hash></verification>
<resources>
`, index)
	for _, url := range urls {
		scheme, _, _ := strings.Cut(url, ":")
		fmt.Fprintf(&text, "<url protocol=%q type=%[1]q preference=\"100\">%s</url>\n", scheme, html.EscapeString(url+DnfIndex))
	}
	return text.String() + "</resources>\n</file></files></metalink>\n"
}
