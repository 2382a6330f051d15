package commit

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

func TestNothingIsRebasedOverAnImmutablePathThatHasComeAndGone(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "f=1")
	head.Paths = pathsWithPattern(m, "*.iso")
	slow := New(m, m.request(head, "a.iso=slow", ""))
	early, err := slow.Apply(t.Context(), head, 100)
	m.check(err)
	for i, change := range []string{"a.iso=quick", "-a.iso"} {
		result, err := New(m, m.request(head, change, "base")).Apply(t.Context(), head, int64(101+i))
		m.check(err)
		head = result.Next()
	}
	if _, err := slow.Rebase(t.Context(), early, head, 110); !errors.As(err, new(*manifest.OverlapError)) {
		t.Errorf("carrying it over gave %v", err)
	}
	_, err = slow.Apply(t.Context(), head, 110)
	wantRefusal(t, err, fail.ErrUsage, "immutable")
}

// landAll applies some requests in turn.
func landAll(t *testing.T, m *memory, head Head, requests ...string) Head {
	t.Helper()
	for _, changes := range requests {
		result, err := New(m, m.request(head, changes, "base")).Apply(t.Context(), head, head.Stamp+1)
		m.check(err)
		head = result.Next()
	}
	return head
}

func withLostISOs(t *testing.T, m *memory) Head {
	head := m.force(Head{}, "43/net.iso=1 43/sub/net.iso=1 43/README=r 44/README=r store/README=r other/net.iso=2")
	head.Paths = pathsWithPattern(m, "*.iso")
	return landAll(t, m, head, "-43/net.iso -43/sub/net.iso", "-43")
}

func TestNothingBehindASymlinkTakesANameThatItsFolderHadLost(t *testing.T) {
	for _, c := range []struct {
		earlier         []string
		refused, passed string
	}{
		{[]string{"43>44"}, "44/net.iso=2", "44/net.iso=1 44/new.iso=2"},
		{[]string{"43>44"}, "44/net.iso>../other/net.iso", "44/new.iso>../other/net.iso"},
		{[]string{"43>44"}, "44/sub>../other", "44/sub>../store"},
		{[]string{"43>45"}, "45/net.iso=2", "45/new.iso=2"},
		{[]string{"43>44", "44/sub>../store"}, "store/net.iso=2", "store/new.iso=2"},
		{[]string{"next>44", "43>next"}, "next>other", "next>store"},
		{[]string{"x=1 44/net.iso>../x", "43>44"}, "x=2", "y=2"},
		{[]string{"44/sub>../other 44/self>."}, "43>44", "42>44"},
		{[]string{"43>."}, "net.iso=2", "44/net.iso=2"},
	} {
		t.Run(c.refused, func(t *testing.T) {
			m := newMemory(t)
			head := landAll(t, m, withLostISOs(t, m), c.earlier...)
			_, err := New(m, m.request(head, c.refused, "base")).Apply(t.Context(), head, head.Stamp+1)
			wantRefusal(t, err, fail.ErrUsage, "immutable")
			landAll(t, m, head, c.passed)
		})
	}
}

func TestASymlinkAndAFileBehindItAreNotRebasedOverEachOther(t *testing.T) {
	for slowly, quickly := range map[string]string{"43>44": "44/net.iso=2", "44/net.iso=2": "43>44", "store/net.iso=2": "43>44"} {
		m := newMemory(t)
		head := landAll(t, m, withLostISOs(t, m), "44/sub>../store")
		slow := New(m, m.request(head, slowly, "base"))
		early, err := slow.Apply(t.Context(), head, head.Stamp+5)
		m.check(err)
		if _, err := slow.Rebase(t.Context(), early, landAll(t, m, head, quickly), head.Stamp+5); !errors.As(err, new(*manifest.OverlapError)) {
			t.Errorf("carrying %s over %s gave %v", slowly, quickly, err)
		}
	}
}

func pathsWithPattern(m *memory, pattern string) checkpoint.PathView {
	secret, _, err := trust.GenerateKey("test")
	m.check(err)
	signer, err := trust.NewSigner(secret)
	m.check(err)
	note, err := signer.SignKeyList(trust.FirstKeyList("test", signer.Public()))
	m.check(err)
	chain, err := config.Repo{Name: "test", RootKey: signer.Public(), KeyList: string(note)}.Chain()
	m.check(err)
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.AddPathRules(checkpoint.PathRules{Immutable: []checkpoint.Immutable{{Pattern: pattern}}})
	signed, err := draft.Sign(chain, signer)
	m.check(err)
	return signed.Paths()
}
