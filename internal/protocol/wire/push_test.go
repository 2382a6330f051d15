package wire

import (
	"bytes"
	"net/url"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

func FuzzPushes(f *testing.F) {
	f.Add(object.New([]byte("whole")).Append(append(PushPrefix(object.Span{}), PushPrefix(object.Span{To: 1, Of: 1})...)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		total := 0
		err := readPushes(bytes.NewReader(stream), func(part object.Part, of int) {
			if total += len(part.Data); part.Index >= of || of > object.MaxParts || total > len(stream) {
				t.Fatalf("part %d of %d makes %d bytes", part.Index, of, total)
			}
		})
		if err == nil {
			t.Fatal("an endless stream ended well")
		}
	})
}

func FuzzParsePush(f *testing.F) {
	f.Add("place=1.1.a&cell=1.1.a-1.2.b&stream=3&of=4")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		p, err := ParsePush(query)
		if err == nil && (p.Stream < 0 || p.Stream >= p.Streams || p.Streams > schedule.MostFeed || len(p.Cell) > maxCell) {
			t.Fatalf("%+v", p)
		}
	})
}
