package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

func TestTheOrderAgreesWithAFullSearch(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all []porcupine.Operation
		add := func(start int, step uint64, fits func(uint64) bool) operation {
			op := operation{Span: history.Span{Start: time.Duration(start), End: time.Duration(start + random.IntN(12))}, fits: fits}
			all = append(all, porcupine.Operation{Call: int64(op.Start), Return: int64(op.End), Input: op, Output: step})
			return op
		}
		var publishes, observations []operation
		for before := range uint64(4) {
			publishes = append(publishes, add(3*int(before)+random.IntN(8), 1, func(head uint64) bool { return head == before }))
		}
		for range random.IntN(8) {
			heads := random.Uint64()
			observations = append(observations, add(random.IntN(20), 0, func(head uint64) bool { return heads>>head&1 == 1 }))
		}

		legal := porcupine.CheckOperations(porcupine.Model{
			Init: func() any { return uint64(0) },
			Step: func(head, op, step any) (bool, any) {
				return op.(operation).fits(head.(uint64)), head.(uint64) + step.(uint64)
			},
		}, all)
		verdicts[legal]++
		if _, misfit := findMisfit(0, publishes, observations); misfit == legal {
			t.Fatalf("seed %d: a full search says that there is an order: %t", seed, legal)
		}
	}
	if verdicts[true] < 1000 || verdicts[false] < 1000 {
		t.Errorf("the histories are one-sided: %v", verdicts)
	}
}

// A search that backtracks tries every subset of the answers that overlap.
func TestManyOverlappingAnswersAreDecided(t *testing.T) {
	span := history.Span{End: time.Second}
	observations := []operation{{span, "misfit", func(uint64) bool { return false }}}
	for range 200 {
		observations = append(observations, operation{span, "conflict", func(uint64) bool { return true }})
	}
	if misfit, _ := findMisfit(0, nil, observations); misfit.name != "misfit" {
		t.Errorf("the misfit is %q", misfit.name)
	}
}
