package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

var (
	admin   = credential.Identity{Role: credential.Admin, Name: "admin", Key: "k0"}
	builder = credential.Identity{Role: credential.Publisher, Name: "builder", Key: "k1"}
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

type fixture struct {
	*State
	t     failer
	root  trust.Signer
	first *trust.Chain
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func newKey(t failer) (string, trust.Signer) {
	secret, _, err := trust.GenerateKey("key")
	check(t, err)
	signer, err := trust.NewSigner(secret)
	check(t, err)
	return secret, signer
}

func newFixture(t failer) *fixture {
	_, root := newKey(t)
	secret, online := newKey(t)
	list, err := root.SignKeyList(trust.FirstKeyList("repo", online.Public()))
	check(t, err)
	chain, err := trust.NewChain("repo", root.Public())
	check(t, err)
	chain, err = chain.Extend(list)
	check(t, err)
	f := &fixture{New(chain), t, root, chain}
	f.must(Command{Raise: NewestVersion})
	f.must(Command{Found: secret})
	f.must(Command{By: admin, Grant: &control.Grant{Name: builder.Name, Role: builder.Role, Key: builder.Key}})
	return f
}

// do applies a command as the log would deliver it.
func (f *fixture) do(c Command) Result {
	data, err := c.Encode()
	check(f.t, err)
	c, err = DecodeCommand(data)
	check(f.t, err)
	return f.Apply(c)
}

func (f *fixture) must(c Command) control.Outcome {
	f.t.Helper()
	result := f.do(c)
	check(f.t, result.Err)
	return result.Outcome
}

func (f *fixture) fails(c Command, kind error) {
	f.t.Helper()
	head := f.Head().Version
	if err := f.do(c).Err; err == nil || kind != nil && !errors.Is(err, kind) || f.Head().Version != head {
		f.t.Fatalf("got %v and head %d; want %v and head %d", err, f.Head().Version, kind, head)
	}
}

// change returns a new request that makes a version on the present head.
func (f *fixture) change(by credential.Identity, name string) Command {
	id := f.NewRequestID()
	return Command{By: by, Publish: &Publish{ID: id, Name: name, Head: f.Head().Version, Takedowns: f.takedowns.Serial, Patterns: len(f.checkpoint.Immutable()), Counts: Counts{1, 0, 0}, Next: &Draft{
		Tree: object.Sum([]byte(id)), Stamp: NextStamp(f.Head().Root, 1000), Retention: time.Hour,
	}}}
}

// rebased is the same request as a leader would propose it again now.
func (f *fixture) rebased(c Command) Command {
	again := f.change(c.By, c.Publish.Name)
	again.Publish.ID = c.Publish.ID
	return again
}

func (f *fixture) tick(elapsed time.Duration, holds ...uint64) Command {
	return Command{Tick: &Tick{Since: f.Ticks, Elapsed: elapsed, Holds: holds}}
}

func (f *fixture) rotation(head uint64) Command {
	secret, key := newKey(f.t)
	list, err := f.root.SignKeyList(f.chain.Latest().Rotate(key.Public(), head))
	check(f.t, err)
	return Command{By: admin, Rotate: &control.Rotation{List: list, Secret: secret, Head: head}}
}

func (f *fixture) restored() *fixture {
	snapshot, err := f.Snapshot()
	check(f.t, err)
	s, err := Restore(f.first, snapshot)
	check(f.t, err)
	return &fixture{s, f.t, f.root, f.first}
}

func TestARequestIsDecidedOnce(t *testing.T) {
	f := newFixture(t)
	landed, stale := f.change(builder, ""), f.change(builder, "")
	first := f.must(landed)
	f.fails(stale, ErrStale)
	f.must(f.rebased(stale))
	if again := f.must(f.rebased(landed)); again.Version != 1 || !bytes.Equal(again.Root, first.Root) || f.Head().Version != 2 {
		t.Errorf("the retry gave %+v with the head at %d", again, f.Head().Version)
	}

	refused := f.change(builder, "")
	refused.Publish.Refusal = &control.Failure{Kind: "conflict", Message: "conflict"}
	f.fails(refused, fail.ErrConflict)
	f.fails(f.rebased(refused), fail.ErrConflict)

	withdrawn := f.change(builder, "")
	if result := f.do(Command{By: builder, Settle: withdrawn.Publish.ID}); result.Landed || result.Err != nil {
		t.Errorf("settling an open request gave %+v", result)
	}
	f.fails(withdrawn, nil)
	if settled := f.must(Command{By: builder, Settle: landed.Publish.ID}); settled.Version != 1 {
		t.Errorf("settling a landed request gave %+v", settled)
	}
}

func TestNamesBelongToOnePublisherAndOnlyOnceLanded(t *testing.T) {
	f := newFixture(t)
	refused := f.change(builder, "build-7")
	refused.Publish.Refusal = &control.Failure{Kind: "conflict"}
	f.fails(refused, fail.ErrConflict)
	f.must(f.change(builder, "build-7"))
	if again := f.must(f.change(builder, "build-7")); again.Version != 1 || !again.Repeated {
		t.Errorf("the same name gave %+v", again)
	}
	if other := f.must(f.change(admin, "build-7")); other.Version != 2 {
		t.Errorf("another publisher's name gave %+v", other)
	}
}

func TestAForgottenRequestIsRefused(t *testing.T) {
	f := newFixture(t)
	old := f.change(builder, "old")
	f.must(old)
	slow := f.change(builder, "")
	for range MaxRequests {
		f.Apply(Command{By: builder, Settle: f.NewRequestID()})
	}
	f = f.restored()
	old.Publish.Name = "" // which would give its outcome
	f.fails(f.rebased(old), control.ErrForgotten)
	f.fails(Command{By: builder, Settle: old.Publish.ID}, control.ErrForgotten)
	f.must(slow) // all that was decided since it began is still known
	f.must(f.change(builder, "new"))
	if n := len(f.Requests.Decisions); n != MaxRequests || len(f.Requests.byDigest) > n+2 {
		t.Errorf("%d records and %d digests are kept", n, len(f.Requests.byDigest))
	}
}

func TestAuthorityIsCheckedInTheLog(t *testing.T) {
	f := newFixture(t)
	grant := Command{By: admin, Grant: &control.Grant{Name: builder.Name, Role: builder.Role, Key: builder.Key}}
	onItsWay := f.change(builder, "")
	f.fails(Command{By: builder, Revoke: builder.Name}, control.ErrDenied)
	f.fails(Command{By: builder, Grant: &control.Grant{Name: "x", Role: credential.Publisher, Key: "k9"}}, control.ErrDenied)
	f.fails(Command{By: admin, Grant: &control.Grant{Name: builder.Name, Role: credential.Mirror, Key: "k9"}}, fail.ErrConflict)
	f.fails(Command{By: admin, Grant: &control.Grant{Name: "x", Role: credential.Admin, Key: "k9"}}, fail.ErrUsage)
	f.fails(Command{By: admin, Revoke: "nobody"}, fail.ErrNotFound)
	f.must(Command{By: admin, Revoke: builder.Name})
	f.must(grant) // a delayed copy
	f.fails(onItsWay, control.ErrDenied)

	successor := builder
	successor.Key, grant.Grant.Key = "k2", "k2"
	f.must(grant)
	f.must(f.change(successor, ""))
	f.fails(f.change(builder, ""), control.ErrDenied)
}

func TestTimeIsCountedOnceAndOnlyAfterSupersession(t *testing.T) {
	f := newFixture(t)
	f.must(f.change(admin, ""))
	long := f.tick(100 * time.Hour)
	f.must(f.change(admin, ""))
	f.must(long)
	almost := f.tick(59 * time.Minute)
	f.must(almost)
	f.must(almost) // as when a deposed leader's tick commits after its successor's
	f.must(f.tick(time.Minute, 1))
	if _, kept := f.Root(1); !kept {
		t.Fatal("version 1 expired early")
	}
	f.must(f.tick(100 * time.Hour))
	if roots := f.Roots(); len(roots) != 1 || roots[0].Version != 2 {
		t.Errorf("retained: %v", roots)
	}
}

func TestRotationClosesTheOldKeyAtTheHead(t *testing.T) {
	f := newFixture(t)
	overtaken := f.rotation(0)
	f.must(f.change(admin, ""))
	f.fails(overtaken, control.ErrHeadMoved)
	tooWide := f.rotation(5)
	tooWide.Rotate.Head = 1
	f.fails(tooWide, fail.ErrUsage)
	wrongSecret := f.rotation(1)
	wrongSecret.Rotate.Secret, _ = newKey(t)
	f.fails(wrongSecret, fail.ErrUsage)

	old, rotation := f.Signer(), f.rotation(1)
	f.must(rotation)
	f.must(f.change(admin, ""))
	f.must(rotation) // a retry
	forged, err := old.SignRoot(f.Head().Root)
	check(t, err)
	if _, err := f.chain.OpenRoot(forged.Note); !errors.Is(err, trust.ErrRetiredKey) || f.chain.Seq() != 2 {
		t.Errorf("the old key's version 2 under list %d: %v", f.chain.Seq(), err)
	}
}

func TestALostVersionHaltsUntilRecovery(t *testing.T) {
	for _, forked := range []bool{false, true} {
		f := newFixture(t)
		f.must(f.change(admin, ""))
		lost := f.restored()
		lost.must(lost.change(admin, ""))
		if forked {
			f.must(f.change(admin, "uncommitted"))
		}
		f.must(Command{Witness: f.Head().Note})
		f.must(Command{Witness: []byte("not a root")})
		check(t, f.MayPublish(admin))
		f.must(Command{Witness: lost.Head().Note})
		f.fails(f.change(admin, ""), nil)

		secret, key := newKey(t)
		list, err := f.root.SignKeyList(f.chain.Latest().Recover(key.Public(), 2))
		check(t, err)
		tree := f.Head().Tree
		f.must(Command{Recover: &Recover{
			Lists: [][]byte{list}, Secret: secret, Retention: time.Hour,
			Content: f.Head(), Certain: 1, Retained: []uint64{1}, Descent: Descent{Through: f.Head().Version},
		}})
		if _, reused := f.Root(2); reused || f.Head().Version != trust.EpochSize+1 || f.Head().Tree != tree {
			t.Errorf("after recovery: %v", f.Roots())
		}
		f.must(Command{Witness: lost.Head().Note})
		if got := f.must(f.change(admin, "uncommitted")); got.Repeated != forked || got.Version <= trust.EpochSize {
			t.Errorf("forked %v: %+v", forked, got)
		}
	}
}

// A node that restarts from snapshots keeps step with one that never does, and
// every history keeps the package's invariants.
func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		twin := f.restored()
		sent := []Command{f.change(builder, "")}
		made := map[string]uint64{}
		earlier := func() Command { return rapid.SampledFrom(sent).Draw(t, "earlier") }
		commands := []func() Command{
			func() Command {
				sent = append(sent, f.change(builder, rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "name")))
				return sent[len(sent)-1]
			},
			earlier,
			func() Command { return f.rebased(earlier()) },
			func() Command { return Command{By: builder, Settle: earlier().Publish.ID} },
			func() Command { return f.tick(29*time.Minute, rapid.Uint64Range(0, 5).Draw(t, "hold")) },
			func() Command { return f.rotation(f.Head().Version) },
		}
		for range rapid.IntRange(1, 25).Draw(t, "steps") {
			before, command := f.Head(), commands[rapid.IntRange(0, len(commands)-1).Draw(t, "kind")]()
			if got, want := fmt.Sprint(twin.do(command)), fmt.Sprint(f.do(command)); got != want {
				t.Fatalf("results differ: %s and %s", got, want)
			}
			twin = twin.restored()
			head := f.Head()
			if head.Version == before.Version {
				continue
			}
			_, err := f.chain.OpenRoot(head.Note)
			check(t, err)
			key := cmp.Or(command.Publish.Name, command.Publish.ID)
			if head.Version != before.Version+1 || head.Stamp <= before.Stamp || made[key] != 0 {
				t.Fatalf("%+v followed %+v, for a request that had made %d", head.Root, before.Root, made[key])
			}
			made[key] = head.Version
		}
		got, _ := twin.Snapshot()
		if want, _ := f.Snapshot(); !bytes.Equal(got, want) {
			t.Fatalf("snapshots differ:\n%s\n%s", got, want)
		}
	})
}

func FuzzCommand(f *testing.F) {
	seed := newFixture(f)
	for _, c := range []Command{seed.change(builder, "a"), seed.tick(1, 1), seed.rotation(0), {Recover: &Recover{}}, {By: admin, Revoke: "builder"}} {
		data, _ := c.Encode()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		seed.t = t
		if c, err := DecodeCommand(data); err == nil {
			s := seed.restored()
			s.Apply(c)
			s.restored()
		}
	})
}
