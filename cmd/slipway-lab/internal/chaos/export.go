package chaos

import (
	"context"
	"sync"
)

// startExport has a user read an export, if the users' release has them, until finish is called.
func (r *run) startExport(ctx context.Context) (finish func()) {
	if r.UpgradeFrom != "" || !helpMentions(ctx, r.firstBinary(), "export", "--adopt") {
		return func() {}
	}
	ending := make(chan struct{})
	var user sync.WaitGroup
	user.Go(func() { r.load.UseExport(ctx, ending) })
	return func() {
		close(ending)
		user.Wait()
	}
}
