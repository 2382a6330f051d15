package publish

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

// unpackFile reads a tar as if it were a file that had that size when it was opened.
func unpackFile(t *testing.T, archive []byte, size int) (map[string]string, error) {
	edits := workcopy.NewEdits(t.TempDir())
	defer edits.Close()
	source := io.NewSectionReader(bytes.NewReader(archive), 0, int64(size))
	if err := unpackInto(edits, t.TempDir(), source); err != nil {
		return nil, err
	}
	got := map[string]string{}
	for c, err := range edits.Changes("") {
		check(t, err)
		got[c.Path] = show(c.New)
	}
	return got, nil
}

func TestLargeMembersAreReadInPlace(t *testing.T) {
	odd := strings.Repeat("a", blockSize+1)
	even := strings.Repeat("b", 2*blockSize)
	longName := strings.Repeat("n", 200) // which takes a PAX record
	archive := makeTar(t, "before=1", "odd="+odd, longName+"="+even, "after=2", "last="+odd)
	got, err := unpackFile(t, archive, len(archive))
	check(t, err)
	want := map[string]string{"before": file("1"), "odd": file(odd), longName: file(even), "after": file("2"), "last": file(odd)}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}

	for _, cut := range []int{blockSize, 2 * blockSize, len(archive) - blockSize, len(archive) - 2*tarBlock} {
		for _, size := range []int{cut, len(archive)} {
			if _, err := unpackFile(t, archive[:cut], size); !errors.Is(err, errCutOff) {
				t.Errorf("a file of %d bytes that ends after %d gave %v", size, cut, err)
			}
		}
	}
}

func TestAMemberThatShrinksInPlaceIsRefused(t *testing.T) {
	content := io.NewSectionReader(strings.NewReader("short"), 0, 6)
	_, err := io.ReadAll(&inPlaceReader{ctx: t.Context(), content: content, tally: new(workcopy.Tally)})
	if !errors.Is(err, errCutOff) {
		t.Errorf("got %v", err)
	}
}
