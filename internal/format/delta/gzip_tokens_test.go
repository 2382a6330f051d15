package delta

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func TestParsingStopsAtALimitOnAllTokens(t *testing.T) {
	var file bytes.Buffer
	w := gzip.NewWriter(&file)
	for i := range 10_000 {
		fmt.Fprintln(w, i)
	}
	w.Close()
	piece := unparsed{data: file.Bytes(), to: file.Len()}
	for count, want := range map[int]error{1: nil, 10: errTooManyTokens} {
		if _, err := parsePieces(t.Context(), 1, slices.Repeat([]unparsed{piece}, count), 100_000, parseGzip); !errors.Is(err, want) {
			t.Errorf("%d pieces gave %v", count, err)
		}
	}
}
