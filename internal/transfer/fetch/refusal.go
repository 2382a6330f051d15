package fetch

import "context"

type refusalKey struct{}

// OnRefusal returns a context whose fetches call note, from any goroutine, each time that a source says
// that it lacks an object. It must not block.
func OnRefusal(ctx context.Context, note func(Source)) context.Context {
	return context.WithValue(ctx, refusalKey{}, note)
}

func (r *request) noteRefusal() {
	if note, ok := r.job.ctx.Value(refusalKey{}).(func(Source)); ok {
		note(r.from)
	}
}
