package commit

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
)

// rules is all that a request must pass, besides having no conflicts. At each step
// they run in this order, and the first refusal counts.
var rules = []func(*transaction) rule{
	withinGrant,
	onlyAdds,
	nothingTakenDown,
	immutablePathsKeepTheirBytes,
	stagedConditionsHold,
	copiesAsMeant,
	scopeAsExpected,
	dependenciesIntact,
	deletionsTakeEffect,
	symlinkedFoldersStay,
	indexesHold,
	symlinksLeadToNoOtherBytes,
	revertedTextsHold,
	excludedPathsStay,
	newlyExcludedPathsAreNamed,
	noMassDelete,
	syncLeavesNothingElse,
	keptTimesStayFirst,
	timesRise,
}

// A rule has a function for each step of a transaction at which it has something to check.
type rule struct {
	first func(context.Context) error
	// asked sees each change as the request has it, before any conflict is found.
	asked hook[manifest.Change]
	// changed and deleted are as [manifest.ApplyOptions.Admit] and [manifest.ApplyOptions.Deleted].
	changed hook[manifest.Change]
	deleted hook[manifest.Item]
	// ownOnly keeps a stage's changes from the changed hook when they land.
	ownOnly bool
	// last may read the new tree.
	last func(context.Context) error
	// moved fails unless the rule would also pass on another head, where the paths that the request names are
	// as they were. A rule that reads any other path needs it, or must add that path to the transaction's reads.
	moved hook[move]
}

type hook[T any] func(context.Context, T) error

// each joins the rules' hooks for one step.
func each[T any](ctx context.Context, rules []rule, step func(rule) hook[T]) func(T) error {
	var hooks []hook[T]
	for _, r := range rules {
		if h := step(r); h != nil {
			hooks = append(hooks, h)
		}
	}
	return func(value T) error {
		for _, h := range hooks {
			if err := h(ctx, value); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
}
