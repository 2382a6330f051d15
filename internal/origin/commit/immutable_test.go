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
