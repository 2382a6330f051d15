package object

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/fail"
)

// shelf is a Getter of the objects in it.
type shelf []Record

func (s shelf) Get(_ context.Context, id ID) (Object, error) {
	if i := slices.IndexFunc(s, func(r Record) bool { return r.ID == id }); i >= 0 {
		return s[i].Verify()
	}
	return Object{}, fail.ErrNotFound
}

func shelve(contents ...[]byte) (s shelf) {
	for _, plain := range contents {
		s = append(s, New(plain).Record)
	}
	return s
}

func samePlain(a, b Record) bool { return a.ID == b.ID && bytes.Equal(a.Data, b.Data) }

// edited returns two bases, and objects that are made of them with a boundary moved and a word added.
func edited() (objects, bases shelf) {
	text := noise(20_000)
	return shelve(text[:3000], slices.Concat(text[3000:15_000], []byte("word"), text[15_000:])), shelve(text[:10_000], text[10_000:])
}

func TestAPatchCostsAboutWhatChanged(t *testing.T) {
	objects, bases := edited()
	p := NewPatch(objects, bases)
	if got, err := p.Apply(t.Context(), bases); err != nil || !slices.EqualFunc(got, objects, samePlain) || len(p) > 130 {
		t.Errorf("a patch of %d bytes gave %d objects, %v", len(p), len(got), err)
	}
	if _, err := p.Apply(t.Context(), bases[:1]); !errors.Is(err, ErrNoBase) {
		t.Errorf("without a base: %v", err)
	}
	for n := range p {
		if _, err := p[:n].Apply(t.Context(), bases); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("cut to %d bytes: %v", n, err)
		}
	}
}

func TestAPatchHoldsAllThatTheLimitsAllow(t *testing.T) {
	full := shelve(noise(MaxSize))
	if got, err := NewPatch(full, full).Apply(t.Context(), full); err != nil || !slices.EqualFunc(got, full, samePlain) {
		t.Errorf("at the limit: %v", err)
	}
	one := shelve([]byte{1})
	for _, over := range []shelf{slices.Concat(full, one), slices.Repeat(one, MaxPatched+1), {{Size: 1, Data: []byte{1}}}} {
		if NewPatch(over, full) != nil || NewPatch(one, over) != nil {
			t.Errorf("%d objects made a patch", len(over))
		}
	}
}

func TestPatchBombsAreRefusedInLittleMemory(t *testing.T) {
	base := New(noise(MaxSize))
	forge := func(bases, objects int, size uint32, frame []byte) Patch {
		return slices.Concat(
			binary.BigEndian.AppendUint16([]byte{patchVersion}, uint16(bases)), bytes.Repeat(base.ID[:], bases),
			binary.BigEndian.AppendUint16(nil, uint16(objects)), bytes.Repeat(binary.BigEndian.AppendUint32(nil, size), objects), frame)
	}
	zeros := make([]byte, MaxSize)
	var unsized bytes.Buffer // a stream, which states no size
	w := must(zstd.NewWriter(&unsized, zstd.WithWindowSize(MaxSize), zstd.WithEncoderLevel(zstd.SpeedFastest)))
	for range 32 {
		must(w.Write(zeros))
	}
	must(0, w.Close())
	for name, p := range map[string]Patch{
		"one base, over and over": forge(MaxPatched, 0, 0, nil),
		"countless objects":       forge(0, 60_000, 0, nil),
		"sizes that wrap":         forge(0, 2, 1<<31, nil),
		"a long frame":            forge(0, 1, MaxSize, unsized.Bytes()),
		"many frames":             forge(0, 1, MaxSize, bytes.Repeat(New(zeros).Compress().Data, 1000)),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := p.Apply(t.Context(), shelf{base.Record})
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, fail.ErrCorrupt) || used > 8*MaxSize {
			t.Errorf("%s: took %d bytes, %v", name, used, err)
		}
	}
}

func FuzzApplyPatch(f *testing.F) {
	objects, bases := edited()
	f.Add([]byte(NewPatch(objects, bases)))
	f.Add([]byte(NewPatch(shelve(listing(50), nil), nil)))
	f.Fuzz(func(t *testing.T, p []byte) {
		got, err := Patch(p).Apply(t.Context(), bases)
		if err != nil && !errors.Is(err, fail.ErrCorrupt) && !errors.Is(err, ErrNoBase) {
			t.Fatal(err)
		}
		total := 0
		for _, o := range got {
			total += must(o.Verify()).Size
		}
		if total > MaxSize || len(got) > MaxPatched {
			t.Fatalf("%d objects of %d bytes", len(got), total)
		}
	})
}
