package trust

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

const repository = "harborline"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSigner(t testing.TB, name string) Signer {
	t.Helper()
	secret, public, err := GenerateKey(name)
	if err != nil {
		t.Fatal(err)
	}
	signer := must(NewSigner(secret))
	if signer.Public() != public {
		t.Fatalf("Public() = %s, want %s", signer.Public(), public)
	}
	return signer
}

// newRepository returns the root key, the first online key and the chain of one list.
func newRepository(t testing.TB) (offline, online Signer, chain *Chain) {
	offline, online = newSigner(t, "root"), newSigner(t, "an online+key")
	first := must(offline.SignKeyList(FirstKeyList(repository, online.Public())))
	return offline, online, must(must(NewChain(repository, offline.Public())).Extend(first))
}

func rootNote(s Signer, version uint64) []byte {
	return must(s.SignRoot(Root{Repository: repository, Version: version})).Note
}

var sampleRoot = Root{
	Repository: repository, Version: 7, Tree: object.Sum([]byte("tree")), Size: 20e9, Count: 2e6, Stamp: 1800000000,
	Retention: 48 * time.Hour, Publisher: "build 1", Message: "caf\u00e9 \"x\"\n\n\u2014 forged \\\xff",
}

func TestRootEncodingIsFixed(t *testing.T) {
	want := `slipway root v1
repository "harborline"
version 7
tree dc9c5edb8b2d479e697b4b0b8ab874f32b325138598ce9e7b759eb8292110622
size 20000000000
count 2000000
parent 0000000000000000000000000000000000000000000000000000000000000000
stamp 1800000000
retention 172800000
publisher "build 1"
message "caf\xc3\xa9 \x22x\x22\x0a\x0a\xe2\x80\x94 forged \x5c\xff"
`
	if diff := cmp.Diff(want, encode(&sampleRoot)); diff != "" {
		t.Error(diff)
	}
	if sampleRoot.ID() != object.Sum([]byte(want)) {
		t.Error("a root's ID is not the hash of its text")
	}
}

func TestNotesReadBack(t *testing.T) {
	_, online, chain := newRepository(t)
	now := time.Date(2027, 1, 2, 3, 4, 5, 6, time.FixedZone("", 3600))
	heartbeat := Heartbeat{repository, 7, 1, now}
	mirrors := MirrorList{repository, now, []string{"http://[::1]:80"}, []Mirror{
		{"<b> \"one\"", "https://a.example/pub", 125e6, true, false}, {Name: "two", URL: "http://b.example", Fresh: true},
	}}
	longest := sampleRoot
	longest.Message, longest.Publisher = strings.Repeat("\x00", MaxMessage), strings.Repeat("\x00", MaxName)
	got := []any{
		must(chain.OpenRoot(must(online.SignRoot(sampleRoot)).Note)).Root,
		must(chain.OpenRoot(must(online.SignRoot(longest)).Note)).Root,
		must(chain.OpenHeartbeat(must(online.SignHeartbeat(heartbeat)))),
		must(chain.OpenMirrors(must(online.SignMirrors(mirrors)))),
	}
	if diff := cmp.Diff([]any{sampleRoot, longest, heartbeat, mirrors}, got); diff != "" {
		t.Error(diff)
	}
	longest.Message += "x"
	if _, err := online.SignRoot(longest); err == nil {
		t.Error("signed a message over the limit")
	}
}

func TestBadRootsAreRefused(t *testing.T) {
	offline, online, chain := newRepository(t)
	good := must(online.SignRoot(sampleRoot)).Note
	resigned := func(old, replacement string) []byte {
		return must(note.Sign(&note.Note{Text: strings.Replace(encode(&sampleRoot), old, replacement, 1)}, online.key))
	}
	for name, signed := range map[string][]byte{
		"edited":             bytes.Replace(good, []byte("version 7"), []byte("version 8"), 1),
		"cut off":            good[:len(good)-9],
		"by a stranger":      rootNote(newSigner(t, "stranger"), 1),
		"by the root key":    rootNote(offline, 1),
		"past the range":     rootNote(online, EpochSize+1),
		"another type":       must(online.SignHeartbeat(Heartbeat{Repository: repository})),
		"another repository": resigned(repository, "other"),
		"another format":     resigned("v1", "v2"),
		"version zero":       resigned("version 7", "version 0"),
		"leading zero":       resigned("version 7", "version 07"),
		"other escape":       resigned(`\x0a`, `\n`),
		"extra line":         resigned("size", "x 1\nsize"),
		"oversized":          resigned("build", strings.Repeat("x", MaxRootNote)),
	} {
		if _, err := chain.OpenRoot(signed); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestStrangersSignaturesAreDropped(t *testing.T) {
	_, online, chain := newRepository(t)
	cosigned := must(note.Sign(&note.Note{Text: encode(&sampleRoot)}, newSigner(t, "stranger").key, online.key))
	if got := must(chain.OpenRoot(cosigned)).Note; !bytes.Equal(got, must(online.SignRoot(sampleRoot)).Note) {
		t.Errorf("kept %s", got)
	}
}

func TestRotationAndRecovery(t *testing.T) {
	offline, a, first := newRepository(t)
	b, c, d := newSigner(t, "b"), newSigner(t, "c"), newSigner(t, "d")
	chain := must(first.Extend(must(offline.SignKeyList(first.Latest().Rotate(b.Public(), 10)))))
	chain = must(chain.Extend(must(offline.SignKeyList(chain.Latest().Rotate(c.Public(), 10))))) // b signed nothing
	chain = must(chain.Extend(must(offline.SignKeyList(chain.Latest().Recover(d.Public(), 20)))))

	for version, allowed := range map[uint64]string{1: a.Public(), 10: a.Public(), 11: c.Public(), 20: c.Public(),
		21: "", EpochSize: "", EpochSize + 1: d.Public(), 2 * EpochSize: d.Public(), 2*EpochSize + 1: ""} {
		for _, s := range []Signer{a, b, c, d} {
			if _, err := chain.OpenRoot(rootNote(s, version)); (err == nil) != (s.Public() == allowed) {
				t.Errorf("version %d signed by %s: %v", version, s, err)
			}
		}
	}
	if _, err := chain.OpenHeartbeat(must(c.SignHeartbeat(Heartbeat{Repository: repository}))); !errors.Is(err, ErrRetiredKey) {
		t.Errorf("a retired key's heartbeat: %v", err)
	}
	if _, err := chain.OpenMirrors(must(a.SignMirrors(MirrorList{Repository: repository}))); !errors.Is(err, ErrRetiredKey) {
		t.Errorf("a retired key's mirror list: %v", err)
	}

	sleeper, newest := first, rootNote(d, EpochSize+1)
	for sleeper.Seq() < chain.Seq() {
		if _, err := sleeper.OpenRoot(newest); !errors.Is(err, ErrUnknownKey) {
			t.Fatalf("at list %d: %v", sleeper.Seq(), err)
		}
		sleeper = must(sleeper.Extend(chain.Note(sleeper.Seq() + 1)))
	}
	if _, err := sleeper.OpenRoot(newest); err != nil || first.Seq() != 1 {
		t.Errorf("after catching up: %v; the first chain is at list %d", err, first.Seq())
	}
}

func TestBadKeyListsAreRefused(t *testing.T) {
	offline, a, first := newRepository(t)
	b, c := newSigner(t, "b"), newSigner(t, "c")
	chain := must(first.Extend(must(offline.SignKeyList(first.Latest().Rotate(b.Public(), 10)))))
	for name, spoil := range map[string]func(*KeyList){
		"skips a number":    func(l *KeyList) { l.Seq++ },
		"forks":             func(l *KeyList) { l.Previous[0]++ },
		"drops a key":       func(l *KeyList) { l.Keys = l.Keys[1:] },
		"swaps a key":       func(l *KeyList) { l.Keys[0].Key = offline.Public() },
		"revives a key":     func(l *KeyList) { l.Keys[2].Key = a.Public() },
		"widens a range":    func(l *KeyList) { l.Keys[1].Last, l.Keys[2].First = EpochSize+1, EpochSize+2 },
		"overlaps":          func(l *KeyList) { l.Keys[2].First, l.Keys[2].Last = 20, EpochSize },
		"is unbounded":      func(l *KeyList) { l.Keys[2].Last++ },
		"gives back a span": func(l *KeyList) { l.Keys[2].First, l.Keys[2].Last = 21, 30 },
	} {
		list := chain.Latest().Recover(c.Public(), 20)
		spoil(&list)
		if _, err := chain.Extend(must(note.Sign(&note.Note{Text: encode(&list)}, offline.key))); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("a list that %s: %v", name, err)
		}
	}
	_, err := chain.Extend(must(b.SignKeyList(chain.Latest().Rotate(c.Public(), 20))))
	if !errors.Is(err, fail.ErrCorrupt) || errors.Is(err, ErrUnknownKey) {
		t.Errorf("a list signed by an online key: %v", err)
	}
}

func TestListsCanBeSkippedButNotAFork(t *testing.T) {
	offline, _, chain := newRepository(t)
	rotate := func(l KeyList, head uint64) KeyList { return l.Rotate(newSigner(t, "next").Public(), head) }
	skip := func(c *Chain, l KeyList) (*Chain, error) { return c.SkipTo(l.Seq, must(offline.SignKeyList(l))) }
	between := newSigner(t, "between")
	second := chain.Latest().Rotate(between.Public(), 5)
	third := rotate(second, 9)

	skipped := must(skip(chain, third))
	if _, err := skipped.OpenRoot(rootNote(between, 9)); err != nil {
		t.Errorf("a skipped list's key: %v", err)
	}
	if _, err := skipped.OpenRoot(rootNote(between, 10)); !errors.Is(err, ErrRetiredKey) {
		t.Errorf("a skipped list's key beyond its range: %v", err)
	}
	forked := rotate(rotate(rotate(second, 9), 9), 9)
	for name, list := range map[string]KeyList{"forked": forked, "earlier": second, "repeated": third} {
		if _, err := skip(skipped, list); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("the %s list: %v", name, err)
		}
	}
}

func TestCheckURL(t *testing.T) {
	for _, bad := range []string{"", "ftp://a", "http://", "http://u:p@a", "http://a/x y", "http://a/\n", "http://a/?q", "http://a/$arch/x", "http://a/#x"} {
		if CheckURL(bad) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzDecode(f *testing.F) {
	_, _, chain := newRepository(f)
	list := chain.Latest()
	for _, d := range []document{&sampleRoot, &list, &Heartbeat{Time: time.Unix(1, 5000)},
		&MirrorList{Origins: []string{"http://a"}, Mirrors: []Mirror{{URL: "http://b", Relay: true}}}} {
		f.Add(encode(d))
	}
	f.Fuzz(func(t *testing.T, text string) {
		accepted := 0
		for _, d := range []document{new(Root), new(KeyList), new(Heartbeat), new(MirrorList)} {
			if err := decode(text, d); err == nil {
				if accepted++; accepted > 1 || encode(d) != text {
					t.Errorf("%q has a second reading or encoding", text)
				}
			} else if !errors.Is(err, fail.ErrCorrupt) {
				t.Errorf("%v is not ErrCorrupt", err)
			}
		}
		if _, err := chain.OpenRoot([]byte(text)); err == nil {
			t.Errorf("%q verified without the key", text)
		}
	})
}

func TestBeforeCrossesRotationsAndRecoveries(t *testing.T) {
	list := FirstKeyList("r", "a").Rotate("b", 5).Rotate("unused", 9).Recover("c", 9)
	for version, want := range map[uint64]uint64{1: 0, 2: 1, 6: 5, 9: 8, EpochSize + 1: 9, EpochSize + 2: EpochSize + 1} {
		if got := list.Before(version); got != want {
			t.Errorf("before %d comes %d, not %d", version, want, got)
		}
	}
}
