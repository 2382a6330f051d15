package admin

import (
	"context"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/protocol/control"
)

// Record yields the acts of the audit log that match a query, newest first.
func (a *Admin) Record(ctx context.Context, query control.RecordQuery) iter.Seq2[control.Act, error] {
	return func(yield func(control.Act, error) bool) {
		for {
			page, err := control.SearchRecord.Do(ctx, a.origin, query)
			if err != nil {
				yield(control.Act{}, err)
				return
			}
			for _, act := range page.Acts {
				if !yield(act, nil) {
					return
				}
			}
			if page.Next == 0 {
				return
			}
			query.Next = page.Next
		}
	}
}

// Grants returns the keys in force, by name.
func (a *Admin) Grants(ctx context.Context) ([]control.Grant, error) {
	return a.findGrants(ctx, control.GrantQuery{})
}

func (a *Admin) findGrants(ctx context.Context, q control.GrantQuery) ([]control.Grant, error) {
	found := []control.Grant{}
	for q.Paged = true; ; q.After = found[len(found)-1].Name {
		page, err := control.ReadGrants.Do(ctx, a.origin, q)
		page = slices.DeleteFunc(page, func(g control.Grant) bool { return !q.Matches(g) })
		if found = append(found, page...); err != nil || len(page) == 0 || q.Name != "" {
			return found, err
		}
	}
}
