package admin

import (
	"context"
	"iter"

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
	return control.ReadGrants.Do(ctx, a.origin, control.None{})
}
