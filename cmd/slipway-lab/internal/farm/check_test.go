package farm

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/fstest"
	"time"
)

func TestOnlyOneOrderThatAgreesWithRealTimePasses(t *testing.T) {
	at := func(version uint64, start, end int64) ack {
		return ack{version: version, start: time.Unix(start, 0), end: time.Unix(end, 0)}
	}
	for name, acked := range map[string][]ack{
		"right":                  {at(3, 0, 5), at(1, 1, 6), at(2, 4, 7)},
		"a number used twice":    {at(1, 0, 5), at(2, 0, 5), at(2, 0, 5)},
		"a version nobody made":  {at(1, 0, 5), at(3, 0, 5)},
		"a later one goes first": {at(1, 4, 5), at(2, 0, 9), at(3, 0, 3)},
	} {
		if err := checkOrder(acked); (err == nil) != (name == "right") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyAServerWithEachFileFromItsVersionOnPasses(t *testing.T) {
	acked := []ack{{version: 1}, {version: 2, files: []file{{"a", sha256.Sum256([]byte("a"))}}}, {version: 3}}
	a := &fstest.MapFile{Data: []byte("a")}
	for name, served := range map[string]fstest.MapFS{
		"right":       {"v/2/a": a, "v/3/a": a},
		"early":       {"v/1/a": a, "v/2/a": a, "v/3/a": a},
		"late":        {"v/3/a": a},
		"lost":        {"v/2/a": a},
		"wrong bytes": {"v/2/a": a, "v/3/a": {Data: []byte("b")}},
	} {
		server := httptest.NewServer(http.FileServerFS(served))
		if err := checkServer(t.Context(), server.URL, acked); (err == nil) != (name == "right") {
			t.Errorf("%s: %v", name, err)
		}
		server.Close()
	}
}
