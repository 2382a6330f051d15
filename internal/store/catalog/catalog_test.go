package catalog

import (
	"bytes"
	"errors"
	"maps"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

const slack = 16 << 10

func openWith(t *testing.T, log []byte) (*Catalog, func() []byte, error) {
	t.Helper()
	dir := disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/"}
	if _, err := dir.Replace(FileName, log); err != nil {
		t.Fatal(err)
	}
	c, _, err := Open(dir, slack)
	return c, func() []byte { data, _ := dir.ReadFile(FileName); return data }, err
}

func TestAnyOneDamagedByteLosesNothing(t *testing.T) {
	c, read, _ := openWith(t, nil)
	err := errors.Join(c.Set("k/\xff\n", []byte("old")), c.Set("k/gone", []byte("x")), c.SetLazily("k/gone", nil), c.Set("k/\xff\n", []byte("\x00new\n")))
	if err != nil {
		t.Fatal(err)
	}
	log := read()
	for i := range log {
		for _, b := range []byte{log[i] ^ 1, 0, '\n'} {
			damaged := bytes.Clone(log)
			damaged[i] = b
			c, _, err := openWith(t, damaged)
			if err != nil {
				t.Fatal(err)
			}
			if diff := cmp.Diff(map[string][]byte{"\xff\n": []byte("\x00new\n")}, maps.Collect(c.Under("k/"))); diff != "" {
				t.Fatalf("byte %d as %#x: %s", i, b, diff)
			}
		}
	}
}

func TestLogStaysBounded(t *testing.T) {
	c, read, _ := openWith(t, nil)
	for i := range 1000 {
		if err := c.Set("k", bytes.Repeat([]byte{byte(i)}, 60)); err != nil {
			t.Fatal(err)
		}
	}
	log := read()
	if again, _, _ := openWith(t, log); len(log) > 2*slack || !bytes.Equal(again.Get("k"), c.Get("k")) {
		t.Fatalf("the log has %d bytes, or the wrong value", len(log))
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	if _, _, err := openWith(t, appendLine(nil, formatKey, []byte("2"))); err == nil || !strings.Contains(err.Error(), `format "2"`) {
		t.Fatalf("got %v", err)
	}
}

func FuzzLine(f *testing.F) {
	f.Add(bytes.Fields(appendLine(nil, "key", []byte("value")))[0], "key")
	f.Fuzz(func(t *testing.T, data []byte, key string) {
		parseLine(data)
		lines := bytes.Fields(encode(map[string][]byte{key: data}))
		if gotKey, value, ok := parseLine(lines[1]); len(lines) != 2 || !ok || gotKey != key || !bytes.Equal(value, data) {
			t.Fatalf("%q=%q came back as %q=%q", key, data, gotKey, value)
		}
	})
}

func TestALargeValueIsWrittenInLittleMemory(t *testing.T) {
	dir := disk.Dir{FS: disk.OS, Path: t.TempDir()}
	c, _, _ := Open(dir, slack)
	value := bytes.Repeat([]byte("seven b"), 2<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := errors.Join(c.Set("small", []byte("value")), c.Set("large", value), c.Close())
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > 2*uint64(len(value)) {
		t.Errorf("%d MiB took %d: %v", len(value)>>20, took>>20, err)
	}
	c, damaged, err := Open(dir, slack)
	if err != nil || damaged > 0 || !bytes.Equal(c.Get("large"), value) || string(c.Get("small")) != "value" {
		t.Errorf("it reads back otherwise, with %d damaged lines: %v", damaged, err)
	}
}
