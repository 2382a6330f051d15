package peers

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// sloth takes a second to update and to tidy, and holds only zeroes.
type sloth struct{ Tool }

func (sloth) Commit(context.Context, *Node, string, []string) error { return nil }
func (sloth) Update(context.Context, *Node, []string) error         { time.Sleep(time.Second); return nil }
func (sloth) Tidy(context.Context, *Node) error                     { time.Sleep(time.Second); return nil }

func (sloth) Read(ctx context.Context, _ *Node, _ string, length int64) ([]byte, error) {
	return make([]byte, length), ctx.Err()
}

func TestChoresDelayNoUpdateAndTheLastIsChecked(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		schedule := lag.Schedule{Kind: standin.Small, Count: 2, Interval: time.Second / 2, Drain: time.Minute}
		r := lag.NewRecord(schedule, standin.State{}, []roster.Mirror{{Mbit: 100}})
		system := &tiers{tool: sloth{}, scratch: t.TempDir(), parents: []int{origin}, nodes: map[int]*Node{0: {}}}
		if err := r.Run(t.Context(), system, io.Discard); err != nil {
			t.Fatal(err)
		}
		if report := r.Report(); report.Groups[0].Max != 1.5 || len(report.Wrong) != 1 {
			t.Errorf("the longest lag was %v, and these were wrong: %q", report.Groups[0].Max, report.Wrong)
		}
	})
}

func TestTiersAreWellPlaced(t *testing.T) {
	mirrors := roster.Standard(600, 1)
	for fanOut, wantDepth := range map[int]int{4: 5, 25: 2} {
		parents, children, deepest := place(mirrors, fanOut), map[int]int{}, 0
		for i, parent := range parents {
			if children[parent]++; children[parent] > fanOut {
				t.Errorf("fan-out %d: node %d feeds too many", fanOut, parent)
			}
			if parent != origin && (!mirrors[parent].Relay || mirrors[i].Fast() && mirrors[parent].Mbit != 1000) {
				t.Errorf("fan-out %d: %v hangs from %v", fanOut, mirrors[i], mirrors[parent])
			}
			for depth, at := 0, i; at != origin; at = parents[at] {
				depth++
				deepest = max(deepest, depth)
			}
		}
		if deepest != wantDepth {
			t.Errorf("fan-out %d: %d tiers", fanOut, deepest)
		}
	}
	if parents := place(mirrors, 0); slices.Max(parents) != origin {
		t.Error("without tiers, a mirror feeds another")
	}
}
