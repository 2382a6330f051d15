package publish

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

func makeZip(t *testing.T, members ...string) string {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for i, content := range members {
		member, err := w.Create(fmt.Sprint(i))
		check(t, err)
		_, err = io.WriteString(member, content)
		check(t, err)
	}
	check(t, w.Close())
	return out.String()
}

func makeDeb(members ...string) string {
	deb := "!<arch>\n"
	for i, content := range members {
		deb += fmt.Sprintf("%-48d%-10d`\n", i, len(content)) + content + "\n"[:len(content)%2]
	}
	return deb
}

func TestASecretInACompressedMemberIsRefused(t *testing.T) {
	t.Parallel()
	secret, _, err := trust.GenerateKey("example-root")
	check(t, err)
	tarOf := func(content string) string { return string(makeTar(t, "first=1", "second="+content, "third=3")) }
	archives := map[string]func(text string) string{
		"tar": func(text string) string { return tarOf(compress(t, "gzip", text)) },
		"zip": func(text string) string { return makeZip(t, "first", randomText(1, 1<<20), text, "last") },
		"rpm": func(text string) string {
			return "\xed\xab\xee\xdb" + randomText(2, 20_000) + compress(t, "zstd", tarOf(text))
		},
		"zip in a deb": func(text string) string {
			return makeDeb("2.0\n", compress(t, "gzip", tarOf("control")), compress(t, "xz", tarOf(makeZip(t, text))), "signature")
		},
	}
	for _, codec := range []string{"gzip", "xz", "zstd"} {
		archives["deb by "+codec] = func(text string) string {
			return makeDeb("2.0\n", compress(t, codec, tarOf("control")), compress(t, codec, tarOf(text)))
		}
	}
	for name, pack := range archives {
		// Repeating the key makes sure that it is compressed.
		if _, err := buildPublic(t.Context(), "f", strings.NewReader(pack(strings.Repeat(secret+"\n", 100))), manifest.Discard); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s: got %v", name, err)
		}
		harmless := pack("harmless")
		for _, content := range []string{harmless, harmless[:len(harmless)*3/4]} {
			if e, err := buildPublic(t.Context(), "f", strings.NewReader(content), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(content)) {
				t.Errorf("%s with no key: got %d of %d bytes, %v", name, e.Size, len(content), err)
			}
		}
	}
}

func TestTheSearchOfAnArchiveThatExpandsWithoutBoundEnds(t *testing.T) {
	t.Parallel()
	bomb := compress(t, "zstd", strings.Repeat("\x00", 16<<20))
	for range 2 {
		bomb = compress(t, "zstd", strings.Repeat(bomb, 5000))
	}
	if e, err := buildPublic(t.Context(), "f", strings.NewReader(bomb), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(bomb)) {
		t.Errorf("got %d of %d bytes, %v", e.Size, len(bomb), err)
	}
}
