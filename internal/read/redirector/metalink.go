package redirector

import (
	"encoding/xml"
	"fmt"
	"mime"
	"path"
	"strconv"

	"github.com/harborline/slipway/internal/serve/pages"
)

const metalinkURLs = 8

// metalink is a document of RFC 5854.
type metalink struct {
	XMLName xml.Name `xml:"urn:ietf:params:xml:ns:metalink metalink"`
	File    struct {
		Name string `xml:"name,attr"`
		Size uint64 `xml:"size"`
		Hash struct {
			Type  string `xml:"type,attr"`
			Value string `xml:",chardata"`
		} `xml:"hash"`
		Links []metalinkURL `xml:"url"`
	} `xml:"file"`
}

type metalinkURL struct {
	Priority int    `xml:"priority,attr"`
	URL      string `xml:",chardata"`
}

// sendMetalink names several mirrors, or else this redirector.
func (d *deliverer) sendMetalink(r *request, from source) error {
	var document metalink
	about := &document.File
	about.Name, about.Size = path.Base(r.path), from.entry.Size
	about.Hash.Type, about.Hash.Value = "sha-256", from.entry.Sum.String()
	if !d.isLasting(r, from) {
		// aria2 asks for ranges even for a new download, so the servers can't refuse them. Each content gets a name of its own instead.
		about.Name = about.Hash.Value[:12] + "-" + about.Name
	}
	for i, holder := range d.mirrors.Choose(r.Context(), d.download(r, from), metalinkURLs) {
		about.Links = append(about.Links, metalinkURL{i + 1, holder.Link(r.path)})
	}
	if len(about.Links) == 0 {
		scheme := "http://"
		if d.cameByHTTPS(r) {
			scheme = "https://"
		}
		about.Links = []metalinkURL{{1, scheme + r.Host + "/v/" + strconv.FormatUint(from.root.Version, 10) + "/" + pages.EscapePath(r.path)}}
	}
	body, _ := xml.MarshalIndent(document, "", "  ") // fails only for a type that it can't write
	h := r.Reply().Header()
	h.Set("Content-Type", "application/metalink4+xml")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": about.Name + ".meta4"}))
	_, err := fmt.Fprintf(r.Reply(), "%s%s\n", xml.Header, body)
	return err
}
