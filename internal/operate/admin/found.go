package admin

import "context"

// Found starts the history of an origin whose nodes are all empty, and waits for it to have a leader.
func (a *Admin) Found(ctx context.Context) error { return a.origin.Found(ctx) }

// MirrorWithHistory returns a mirror in repo.toml which proves that the origin has been founded, or "".
func (a *Admin) MirrorWithHistory(ctx context.Context) (url string) {
	return a.origin.MirrorWithHistory(ctx)
}

// AwaitLeader waits for an origin that has been founded to have a leader.
func (a *Admin) AwaitLeader(ctx context.Context) error { return a.origin.FindTrueOrigin(ctx) }

// OnWait sets whom to tell if a node makes [Admin.Vouch] wait.
func (a *Admin) OnWait(tell func(reason string)) { a.origin.OnWait = tell }
