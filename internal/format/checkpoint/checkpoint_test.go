package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSigner() trust.Signer {
	secret, _, err := trust.GenerateKey("test")
	return must(trust.NewSigner(must(secret, err)))
}

// keys are an origin's.
type keys struct {
	root, online trust.Signer
	chain        *trust.Chain
}

func newKeys() keys {
	k := keys{root: newSigner(), online: newSigner()}
	list := must(k.root.SignKeyList(trust.FirstKeyList("harborline", k.online.Public())))
	k.chain = must(must(trust.NewChain("harborline", k.root.Public())).Extend(list))
	return k
}

func (k keys) rotated() keys {
	k.online = newSigner()
	k.chain = must(k.chain.Extend(must(k.root.SignKeyList(k.chain.Latest().Rotate(k.online.Public(), 0)))))
	return k
}

func (k keys) next(c *Checkpoint, edit func(*Draft)) *Checkpoint {
	d := c.Next()
	edit(d)
	return must(d.Sign(k.chain, k.online))
}

func version(n uint64) Version { return Version{n, object.Sum(fmt.Append(nil, n))} }

func idOf(n uint64) ID {
	root := version(n).Root
	return ID{Name: [NameSize]byte(root[:]), Version: n, Made: true}
}

func publish(d *Draft) {
	d.AddID(idOf(d.head.Number + 1))
	d.AddVersion(version(d.head.Number + 1))
}

func grant(name string, state GrantState) func(*Draft) {
	return func(d *Draft) { d.SetGrant(Grant{Key: HashKey(name), State: state, Name: name, Role: "mirror"}) }
}

// full returns a checkpoint with 2,000 grants, and every ring wrapped round.
func (k keys) full() *Checkpoint {
	c := k.next(nil, func(d *Draft) {
		for i := range 2000 {
			grant(fmt.Sprintf("mirror-%d.example.org", i), InForce)(d)
		}
	})
	for range Recent + 5 {
		c = k.next(c, publish)
	}
	return c
}

func TestContentsComeBack(t *testing.T) {
	k := newKeys()
	order := trust.Order{ID: 1, File: version(1).Root, Reason: "why"}
	want := Contents{
		Versions: []Version{version(7), version(trust.EpochSize + 1)},
		IDs:      []ID{idOf(7), {Name: idOf(8).Name, Version: 7}},
		IDsFrom:  5,
		Grants: []Grant{
			{Key: HashKey("a"), State: Revoked, Name: "a", Role: "mirror"},
			{Key: HashKey("b"), State: Suspended, Name: "b", Role: "publisher", Prefixes: []string{"pool/\xff", "dists"}},
		},
		Cluster:    Cluster{Name: "c", Members: []Member{{4, "a:1"}, {5, "b:2"}}, Removed: []uint64{1, 2}},
		Takedowns:  must(k.online.SignTakedowns(trust.Takedowns{Repository: "harborline", Serial: 1, Orders: []trust.Order{order}})),
		Recoveries: []Recovery{{1, 1234, 1, true, false, 0, false}, {3, 1300, 2, false, false, 7, true}},
	}
	signed := k.next(nil, func(d *Draft) { d.Add(want) })
	opened := must(Open(k.chain, nil, signed.Encode(0)))
	if got := must(opened.Contents()); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if head := opened.Signed(); (Version{head.Version, head.Root}) != want.Versions[1] {
		t.Errorf("the head is %d", head.Version)
	}
	for v, stamp := range map[uint64]int64{7: 0, trust.EpochSize + 9: 1234, 2*trust.EpochSize + 1: 0} {
		if got := opened.RecoveredAt(v); got != stamp {
			t.Errorf("version %d was recovered at %d, want %d", v, got, stamp)
		}
	}
	if again := k.next(opened, func(d *Draft) { d.SetGrant(want.Grants[0]) }); again != opened {
		t.Error("a checkpoint was signed for no change")
	}
}

func TestAHashedKeyHashesToItself(t *testing.T) {
	if hash := HashKey("00ff"); HashKey(hash.String()) != hash {
		t.Error("a restored grant would change its key in the next checkpoint")
	}
}

func TestChangesApplyToEveryEarlierCheckpoint(t *testing.T) {
	k := newKeys()
	random := rand.New(rand.NewPCG(1, 2))
	history := []*Checkpoint{nil}
	for i := range 200 {
		edit := publish
		if random.IntN(2) == 0 {
			edit = grant(fmt.Sprint(random.IntN(20)), GrantState(random.IntN(3)))
		}
		if i%70 == 69 {
			k = k.rotated()
		}
		history = append(history, k.next(history[i], edit))
	}
	want := history[len(history)-1].Encode(0)
	relay := must(Open(k.chain, nil, want)) // it never had the earlier ones
	for _, held := range history {
		if shared := relay.Shared(held.Position()); shared != held.Position().Seq {
			t.Fatalf("%v shares %d", held.Position(), shared)
		}
		got := must(Open(k.chain, held, relay.Encode(held.Position().Seq)))
		if !bytes.Equal(got.Encode(0), want) {
			t.Fatalf("from %v it differs", held.Position())
		}
	}
}

func TestUnknownSectionsAndFieldsArePassedOn(t *testing.T) {
	k := newKeys()
	g := Grant{Key: HashKey("a"), Name: "a", Role: "auditor"}
	signed := k.next(nil, func(d *Draft) {
		d.set("Ttag", []byte("a later release's"))
		d.set(grants.key()+string(g.Key[:]), append(g.encode(), "ends tomorrow"...))
	})
	opened := must(Open(k.chain, nil, signed.Encode(0)))
	if !bytes.Equal(opened.Encode(0), signed.Encode(0)) {
		t.Error("something was dropped")
	}
	if got := must(opened.Contents()).Grants; !reflect.DeepEqual(got, []Grant{g}) {
		t.Errorf("grants: %+v", got)
	}
}

func TestCompare(t *testing.T) {
	k := newKeys()
	first := k.next(nil, publish)
	second := k.next(first, publish)
	third := k.next(second, publish)
	otherSecond := k.next(first, grant("a", Revoked))
	later := k.rotated()
	rotated := later.next(second, func(*Draft) {})
	recovered := later.next(nil, publish)
	for _, c := range []struct {
		name       string
		own, other *Checkpoint
		want       Relation
	}{
		{"neither has one", nil, nil, Same},
		{"only the other has one", nil, first, Ahead},
		{"the other has none", first, nil, Behind},
		{"itself", second, second, Same},
		{"an ancestor", third, first, Behind},
		{"a descendant", first, third, Ahead},
		{"the same number", second, otherSecond, Forked},
		{"a fork that has been overtaken", third, otherSecond, Forked},
		{"from before a rotation", rotated, second, Behind},
		{"the old key went on", rotated, third, Superseded},
		{"a fork before a rotation", rotated, otherSecond, Superseded},
		{"from before a recovery", recovered, first, Superseded},
		{"a lower number under a later key", third, recovered, Ahead},
	} {
		if got := Compare(c.own, c.other.Position()); got != c.want {
			t.Errorf("%s: %v, want %v", c.name, got, c.want)
		}
	}
	if _, err := Open(k.chain, otherSecond, third.Encode(2)); !errors.Is(err, ErrMismatch) {
		t.Errorf("changes applied to a fork: %v", err)
	}
}

func TestOnlyTheNamedKeySigns(t *testing.T) {
	old := newKeys()
	now := old.rotated()
	thief := keys{online: old.online, chain: now.chain}
	if _, err := Open(now.chain, nil, thief.next(nil, publish).Encode(0)); err == nil {
		t.Error("a retired key signed under the next key list")
	}
	if _, err := Open(old.chain, nil, thief.next(nil, publish).Encode(0)); err == nil {
		t.Error("a key signed under a key list that the chain lacks")
	}
	if _, err := Open(old.chain, nil, now.next(nil, publish).Encode(0)); !errors.Is(err, trust.ErrUnknownKey) {
		t.Errorf("with the chain behind: %v", err)
	}
	if _, err := Open(now.chain, nil, old.next(nil, publish).Encode(0)); err != nil {
		t.Errorf("a retired key's own checkpoint: %v", err)
	}
}

func TestAFullCheckpointStaysSmall(t *testing.T) {
	k := newKeys()
	c := k.full()
	all := must(c.Contents())
	if len(all.Versions) != Recent || all.Versions[0] != version(6) || len(all.IDs) != Recent || all.IDs[0] != idOf(6) || all.IDsFrom != 6 {
		t.Errorf("%d versions from %d, %d ids from %d", len(all.Versions), all.Versions[0].Number, len(all.IDs), all.IDsFrom)
	}
	at := c.Position()
	if got := Compare(c, Position{1, at.Seq - Recent, 1}); got != Forked {
		t.Errorf("the oldest that can be told is %v", got)
	}
	if got := Compare(c, Position{1, at.Seq - Recent - 1, 1}); got != Behind {
		t.Errorf("one too old to tell is %v", got)
	}
	whole, change := len(c.Encode(0)), len(k.next(c, publish).Encode(at.Seq))
	t.Logf("%d bytes in all, and %d for a publish", whole, change)
	if whole > 1<<20 || change > 600 {
		t.Error("that is too many")
	}
}

func TestPositionsAsText(t *testing.T) {
	var got Position
	if want := (Position{2, 30, 0xabc}); got.UnmarshalText(must(want.MarshalText())) != nil || got != want {
		t.Errorf("got %v", got)
	}
	for _, bad := range []string{"", "1.2", "1.2.3", "-1.2.0000000000000003", "1.2.0000000000000003x"} {
		if got.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was read", bad)
		}
	}
}

// FuzzRecords signs whatever records parse, as the thief of a key could.
func FuzzRecords(f *testing.F) {
	k := newKeys()
	seed := reader{data: k.next(k.next(nil, publish), grant("a", InForce)).Encode(0)}
	seed.bytes()
	f.Add(seed.data)
	f.Add(newRecord(members.key(), 1, string(binary.AppendUvarint([]byte{0}, 1<<62))).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Open(k.chain, nil, data); !errors.Is(err, fail.ErrCorrupt) {
			t.Fatalf("unsigned: %v", err)
		}
		records, err := readRecords(&reader{data: data}, 9)
		if err != nil {
			return
		}
		table := (*node)(nil).with(records)
		note := trust.Checkpoint{Repository: "harborline", KeySeq: 1, Seq: 9, Records: table.digest(), Size: table.bytes()}
		whole := append(appendBytes(nil, must(k.online.SignCheckpoint(note)).Note), data...)
		opened := must(Open(k.chain, nil, whole))
		if !bytes.Equal(opened.Encode(0), whole) {
			t.Fatal("it has two encodings")
		}
		if _, err := opened.Contents(); err != nil && !errors.Is(err, fail.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func BenchmarkFull(b *testing.B) {
	k := newKeys()
	c := k.full()
	whole, change := c.Encode(0), k.next(c, publish).Encode(c.Position().Seq)
	for name, work := range map[string]func(){
		"sign a publish":  func() { k.next(c, publish) },
		"apply a publish": func() { must(Open(k.chain, c, change)) },
		"encode all":      func() { c.Encode(0) },
		"open all":        func() { must(Open(k.chain, nil, whole)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
}
