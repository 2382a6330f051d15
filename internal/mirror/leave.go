package mirror

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/serve"
)

// leavePatience is how long a stop waits for the origin. One that isn't told unlists the mirror for its silence.
const leavePatience = time.Second

// serveUntil answers readers and checks in until stopping ends. The mirror then
// leaves the list, closes its port, and lets downloads finish.
func (m *Mirror) serveUntil(ctx, stopping context.Context, listener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	serving, closePort := context.WithCancel(ctx)
	listed, leave := context.WithCancel(ctx)
	defer leave()
	defer context.AfterFunc(stopping, leave)()
	group.Go(func() error { return serve.Run(serving, listener, m.server) })
	if m.fleet != nil {
		m.checkIns(listed)
		m.reportLeaving(ctx)
	}
	<-listed.Done()
	closePort()
	return group.Wait()
}

func (m *Mirror) reportLeaving(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	report := m.report()
	report.Leaving = true
	if _, err := m.fleet.origin.CheckIn(ctx, report); err != nil {
		m.log.Info("the origin wasn't told of this stop", "cause", err)
	}
}
