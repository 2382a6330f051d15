package indexfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// endless repeats a text.
type endless struct {
	text string
	at   int
}

func (e *endless) Read(p []byte) (n int, _ error) {
	for n < len(p) {
		more := copy(p[n:], e.text[e.at:])
		n, e.at = n+more, (e.at+more)%len(e.text)
	}
	return n, nil
}

func TestEachReadingEndsAtItsMetersLimit(t *testing.T) {
	long := strings.Repeat("a", 1000)
	var manyFiles strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&manyFiles, " 00 1 %d\n", i)
	}
	for name, c := range map[string]struct {
		format       Format
		start, again string
	}{
		"stanzas":       {AptList, "", "Filename: a\n\n"},
		"one line":      {AptList, "Filename: a\n\n", long},
		"one stanza":    {Release, "SHA256:\n", manyFiles.String()},
		"a long folder": {AptList, "", "Directory: " + strings.Repeat(long, 100) + "\nFiles:\n" + manyFiles.String()[:9000] + "\n\n"},
		"rpm":           {Primary, "<m>", `<package><location href="a"/></package>`},
		"conda":         {Conda, `{"packages":{`, `"a":{},`},
		"one string":    {Conda, `{"`, `a\"`},
		"pacman":        {Pacman, "", tarOf("a/desc", "%FILENAME%\n"+long[:400])[:1024]},
		"a database":    {PrimaryDatabase, sqliteMagic + "\x10\x00\x01\x01\x00", "a"},
	} {
		full := errors.New("full")
		meter := NewMeter(t.Context(), func(total int) error {
			if total > 4<<20 {
				return full
			}
			return nil
		})
		text := io.MultiReader(strings.NewReader(c.start), io.LimitReader(&endless{text: c.again}, 15<<20))
		if _, err := ReadList(c.format, Open(text, meter), nil); !errors.Is(err, full) {
			t.Errorf("%s gave %v, with %d bytes", name, err, meter.Used())
		}
	}
}

func TestAReleaseIsOneRecordWhateverItsEmptyLines(t *testing.T) {
	text := io.LimitReader(&endless{text: "SHA256:\n 00 1 " + strings.Repeat("a", 1000) + "\n\n"}, 2*maxRecord)
	if _, err := ReadList(Release, open(text), nil); !errors.Is(err, errTooLong) {
		t.Errorf("got %v", err)
	}
}

func TestAReadingEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Parse(Conda, Open(&endless{text: " "}, NewMeter(ctx, nil)), nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// Searching the string again at each quote would take hours.
func TestAStringOfManyEscapesIsReadOnce(t *testing.T) {
	text := `{"note":"` + strings.Repeat("a", 8_000_000) + strings.Repeat(`\"`, 1_000_000) + `","packages":{"a":{}}}`
	if got, _, err := describe(Conda, strings.NewReader(text)); got != "a -1" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestADecodersWindowIsCountedBeforeItIsTaken(t *testing.T) {
	var long bytes.Buffer
	w := testrepo.Must(zstd.NewWriter(&long, zstd.WithWindowSize(32<<20), zstd.WithEncoderConcurrency(1)))
	testrepo.Must(w.Write(testindex.Text(1, 2000)))
	testrepo.Must(w, w.Close())
	for name, c := range map[string]struct {
		file  []byte
		least int
	}{
		"a later frame of zstd": {slices.Concat(testindex.Zstd([]byte("a")), long.Bytes()), 32 << 20},
		"xz":                    {testindex.XZ(testindex.Text(1, 8000)), 1 << 20},
	} {
		meter := unlimited()
		if _, err := io.Copy(io.Discard, Open(bytes.NewReader(c.file), meter)); err != nil || meter.Used() < c.least || meter.Used() > 5*c.least {
			t.Errorf("%s gave %v, and counted %d bytes", name, err, meter.Used())
		}
	}
}

type panicking struct{}

func (panicking) Read([]byte) (int, error) { panic("out of range") }

func TestADecodersPanicIsDamage(t *testing.T) {
	plain := open(strings.NewReader(""))
	plain.from = panicking{}
	if _, err := io.ReadAll(plain); err == nil || plain.Err == nil {
		t.Errorf("got %v", err)
	}
}

// The file was made by SQLite with pages of 512 bytes, so that its table has three levels, and most rows overflow.
func TestAnRPMDatabaseNamesItsPackages(t *testing.T) {
	file := testrepo.Must(io.ReadAll(open(bytes.NewReader(testrepo.Must(os.ReadFile("testdata/rpm/primary.sqlite.gz"))))))
	var want []string
	for i := range int64(300) {
		if i != 7 { // which is elsewhere
			want = append(want, fmt.Sprintf("p/%d.rpm %d sha256:%064x", i, i*i*i*i, i))
		}
	}
	got, _, err := describe(PrimaryDatabase, bytes.NewReader(file))
	if err != nil || !slices.Equal(slices.Sorted(strings.SplitSeq(got, "; ")), slices.Sorted(slices.Values(want))) {
		t.Errorf("got %.300q, %v", got, err)
	}
	if !IsMadeFrom(open(bytes.NewReader(file)), strings.Repeat("ab", 32)) || IsMadeFrom(open(bytes.NewReader(file)), strings.Repeat("ac", 32)) {
		t.Error("it doesn't tell which list it was made from")
	}
	if _, _, err := describe(PrimaryDatabase, bytes.NewReader(file[:len(file)-512])); err == nil {
		t.Error("it passes without its last page")
	}
	for at := 16; at < 6000; at += 13 { // none may panic, or go round in a circle
		damaged := slices.Clone(file)
		damaged[at] ^= byte(at)
		_, _ = Parse(PrimaryDatabase, open(bytes.NewReader(damaged)), func(*File) {})
	}
}
