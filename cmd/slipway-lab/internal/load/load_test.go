package load

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

func digestOf(index []byte) (d digest) {
	for piece := range slices.Chunk(index, 50) {
		_, _ = d.Write(piece)
	}
	return d
}

func newReport(sessions []Session) Report {
	r := newRecord(io.Discard)
	for _, s := range sessions {
		r.add(s)
	}
	report, _ := r.report()
	return report
}

func TestMixedIndexesAreCaught(t *testing.T) {
	first := standin.State{Seed: 1, Files: 100, IndexSize: 10e3}
	second := first.Next(standin.Routine).After
	old, current := first.Tree().Index().Bytes(), second.Tree().Index().Bytes()
	truth := newTruth()
	if err := truth.checkWhole(2, digestOf(current)); err != nil {
		t.Fatalf("a right index: %v", err)
	}
	for name, index := range map[string][]byte{
		"another version's": old,
		"spliced":           append([]byte(second.String()), old[len(first.String()):]...),
		"cut short":         current[:len(current)-1],
		"empty":             nil,
	} {
		if err := truth.checkWhole(2, digestOf(index)); !errors.Is(err, errMixed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWhenARunCounts(t *testing.T) {
	for failure, counts := range map[error]bool{nil: true, errors.New("refused"): true, errMixed: false, errWentBack: false, errEarly: false} {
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

func TestEachSessionIsWrittenAsItEnds(t *testing.T) {
	var file strings.Builder
	newRecord(&file).add(Session{Start: 1.5, Took: 2, Mirror: "m", UnderWay: 7, Err: errors.New("a, b")})
	if _, row, _ := strings.Cut(file.String(), "\n"); row != "1.5,2,m,0,0,0,false,false,\"a, b\",7\n" {
		t.Errorf("wrote %q", file.String())
	}
}

func TestABacklogIsBoundedAndMakesNoNewClients(t *testing.T) {
	us := users{dir: t.TempDir()}
	first, _ := us.admit(true)
	if us.dismiss(first, true); first.returning {
		t.Error("the first client returned")
	}
	for returning, most := range map[bool]int{true: maxReturning, false: maxNew} {
		var last visit
		for i := range most {
			v, err := us.admit(returning)
			if last = v; err != nil || v.returning != returning || (v.user == first.user) != returning {
				t.Fatalf("visit %d, returning %v: %+v, %v", i, returning, v, err)
			}
		}
		if _, err := us.admit(returning); err == nil {
			t.Errorf("returning %v: more than %d were admitted", returning, most)
		}
		us.dismiss(last, false)
		if _, err := us.admit(returning); err != nil {
			t.Errorf("returning %v, after one ended: %v", returning, err)
		}
	}
}

func TestAStagedFileIsCaught(t *testing.T) {
	version := fstest.MapFS{"release/early.pkg": {}}
	if err := checkUnreleased(version, "release/early.pkg"); !errors.Is(err, errEarly) {
		t.Errorf("a file that is there: %v", err)
	}
	if err := checkUnreleased(version, "release/absent.pkg"); err != nil {
		t.Errorf("one that is not: %v", err)
	}
}
