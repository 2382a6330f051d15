package load

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

func TestMixedIndexesAreCaught(t *testing.T) {
	first := standin.State{Seed: 1, Files: 100, IndexSize: 10e3}
	second := first.Next(standin.Routine).After
	old, current := first.Tree().Index().Bytes(), second.Tree().Index().Bytes()
	truth := newTruth()
	if tree, err := truth.check(2, current); err != nil || tree.State != second {
		t.Fatalf("a right index: %v", err)
	}
	for name, index := range map[string][]byte{
		"another version's": old,
		"spliced":           append([]byte(second.String()), old[len(first.String()):]...),
		"cut short":         current[:len(current)-1],
		"empty":             nil,
	} {
		if _, err := truth.check(2, index); !errors.Is(err, errMixed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWhenARunCounts(t *testing.T) {
	for failure, counts := range map[error]bool{nil: true, errors.New("refused"): true, errMixed: false, errWentBack: false} {
		if err := newReport(append(make([]Session, 999), Session{Err: failure})).Err(); (err == nil) != counts {
			t.Errorf("with %v in a thousand: %v", failure, err)
		}
	}
	if newReport(append(make([]Session, 998), Session{Err: errors.New("refused")})).Err() == nil {
		t.Error("a run counted with under 99.9% of its sessions finished")
	}
}

func TestSessionsFollowTheStandardMix(t *testing.T) {
	const sessions = 20_000
	random, choose := rand.New(rand.NewPCG(1, 1)), chooser(roster.Standard(600, 1))
	count := map[string]float64{}
	for range sessions {
		p := newPlan(random, choose)
		for what, is := range map[string]bool{"returning": p.returning, "loses": p.loses, "few": p.files < 5,
			"too many": p.files > maxFiles, "on 100 Mbit/s": p.mirrors[0].Mbit == 100} {
			if is {
				count[what] += 1.0 / sessions
			}
		}
	}
	for what, want := range map[string]float64{"returning": 0.9, "loses": 0.05, "few": 0.8, "too many": 0, "on 100 Mbit/s": 0.5 * 45 / 297.55} {
		if got := count[what]; got < want*0.9 || got > want*1.1 {
			t.Errorf("%s: %.3f of sessions, want %.3f", what, got, want)
		}
	}
}
