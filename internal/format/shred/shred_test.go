package shred

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

func encoded(t testing.TB, size int) ([]byte, *Set) {
	t.Helper()
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	s, err := Encode(content)
	if err != nil {
		t.Fatal(err)
	}
	return content, s
}

// leastOf returns a set with just enough of another's shreds, drawn at random.
func leastOf(t testing.TB, whole *Set) *Set {
	t.Helper()
	s := NewSet(whole.size, whole.Root())
	counts := make([]int, s.Groups)
	for _, i := range rand.New(rand.NewPCG(1, uint64(whole.size))).Perm(s.Count()) {
		if counts[i%s.Groups]++; counts[i%s.Groups] > s.Needed {
			continue
		}
		if index, isNew, err := s.Add(whole.Get(i)); err != nil || !isNew || index != i {
			t.Fatalf("adding shred %d gave %d, %v, %v", i, index, isNew, err)
		}
	}
	return s
}

func TestAnyShredsThatAreEnoughGiveTheRest(t *testing.T) {
	for _, size := range []int{1, 64, maxData, maxData + 1, 300_000, maxGroup * maxData, maxGroup*maxData + 1, 4_000_001} {
		content, whole := encoded(t, size)
		leaf, relay := leastOf(t, whole), leastOf(t, whole)
		if err := errors.Join(leaf.Decode(), relay.Complete()); err != nil {
			t.Fatal(err)
		}
		for offset := 0; offset < size; {
			got, _ := leaf.From(offset)
			if len(got) == 0 || !bytes.HasPrefix(content[offset:], got) {
				t.Fatalf("of %d bytes, those at %d are wrong", size, offset)
			}
			offset += len(got)
		}
		for i := range whole.Count() {
			if !bytes.Equal(relay.Get(i), whole.Get(i)) {
				t.Fatalf("of %d bytes, a relay makes shred %d otherwise", size, i)
			}
			if got := leaf.Get(i); got != nil && !bytes.Equal(got, whole.Get(i)) {
				t.Fatalf("of %d bytes, a leaf would pass on shred %d with no proof", size, i)
			}
		}
	}
}

func TestAChangeToAnyByteOfAShredIsRefused(t *testing.T) {
	_, whole := encoded(t, 30_000)
	s := NewSet(whole.size, whole.Root())
	right := whole.Get(1)
	wrong := [][]byte{nil, right[:len(right)-1], append(bytes.Clone(right), 0)}
	for i := 0; i < len(right); i += 1 + i/s.dataAt()*7 {
		wrong = append(wrong, bytes.Clone(right))
		wrong[len(wrong)-1][i] ^= 1
	}
	for i, shred := range wrong {
		if _, _, err := s.Add(shred); !errors.Is(err, fail.ErrCorrupt) {
			t.Fatalf("wrong shred %d gave %v", i, err)
		}
	}
}

func TestARelayMakesNoShredsFromWrongParity(t *testing.T) {
	_, whole := encoded(t, 30_000)
	last := whole.Count() - 1
	whole.data[last][0] ^= 1
	whole.leaves[last] = hashOf(whole.data[last])
	s := NewSet(whole.size, whole.prove(whole.leaves, whole.shreds))
	for i := whole.Count() - whole.Needed; i <= last; i++ {
		if _, _, err := s.Add(whole.Get(i)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Complete(); !errors.Is(err, fail.ErrCorrupt) || s.Get(0) != nil {
		t.Errorf("it gave %v", err)
	}
}

func TestEveryLayoutHoldsItsBytesWithinTheLimits(t *testing.T) {
	for size := 1; size <= trust.MaxBundle; size += 1 + min(size/50, 4999) {
		l := LayoutOf(size)
		if l.Groups*l.Needed*l.dataSize < size || l.ShredSize() > MaxSize || l.Needed+l.parity > 256 {
			t.Fatalf("%d bytes have the layout %+v", size, l)
		}
	}
}

// Sixteen holders each send four slots in order, at paces of their own.
func TestGroupsFillAlikeHoweverFarEachSlotHasGot(t *testing.T) {
	const trials = 100
	l, random := LayoutOf(10e6), rand.New(rand.NewPCG(1, 2))
	taken := 0
	for range trials {
		arrives := make([]float64, l.Count())
		for share := range slices.Chunk(random.Perm(64), 4) {
			var slots Slots
			for _, slot := range share {
				slots |= 1 << slot
			}
			at, pause := 0.0, 1+random.Float64()/2
			for i := range arrives {
				if l.In(slots, i) {
					at += pause
					arrives[i] = at
				}
			}
		}
		groups := make([][]float64, l.Groups)
		for i, at := range arrives {
			groups[i%l.Groups] = append(groups[i%l.Groups], at)
		}
		var enough float64
		for _, group := range groups {
			slices.Sort(group)
			enough = max(enough, group[l.Needed-1])
		}
		taken += len(slices.DeleteFunc(arrives, func(at float64) bool { return at > enough }))
	}
	if needed := l.Groups * l.Needed; taken/trials > needed*102/100 {
		t.Errorf("it takes %d shreds to fill every group, where %d could", taken/trials, needed)
	}
}

// The library's Cauchy code is what the specification describes, and what 0.8.0 sends and expects.
func TestParityIsThatOfTheCauchyCode(t *testing.T) {
	for needed := 1; needed <= maxGroup; needed += 1 + needed/8 {
		_, whole := encoded(t, (needed-1)*maxData+1)
		coder, err := reedsolomon.New(whole.Needed, whole.parity, reedsolomon.WithCauchyMatrix())
		if err != nil {
			t.Fatal(err)
		}
		if same, err := coder.Verify(whole.data); !same {
			t.Fatalf("with %d data shreds it differs: %v", needed, err)
		}
		if err := leastOf(t, whole).Complete(); err != nil {
			t.Fatalf("with %d data shreds: %v", needed, err)
		}
	}
}

func BenchmarkDecodingARoutineChange(b *testing.B) {
	_, whole := encoded(b, 10e6)
	for name, decode := range map[string]func(*Set) error{"leaf": (*Set).Decode, "relay": (*Set).Complete} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				s := leastOf(b, whole)
				b.StartTimer()
				if err := decode(s); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
