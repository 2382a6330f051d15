package mirror

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	hookKey = "mirror/hook/1"
	// hookStopTime is how long the command has to end after SIGTERM.
	hookStopTime = 2 * time.Second
	// A run that has held up the next for hookOverdue is a problem. It is stopped then
	// if a takedown is waiting, and otherwise after hookLimit.
	hookOverdue = time.Minute
	hookLimit   = time.Hour
)

// A hook runs the operator's command after switches and takedowns: one run at a time, beside
// all else, and for the newest state only. What it last succeeded for is saved, so that
// neither a failure nor a crash loses a run.
type hook struct {
	*Mirror
	done           hookState
	overdue, limit time.Duration
}

type hookState struct {
	Version   uint64 `json:"version"`
	Takedowns uint64 `json:"takedowns"` // the orders' serial
}

func (m *Mirror) newHook() *hook {
	h := &hook{Mirror: m, overdue: hookOverdue, limit: hookLimit}
	_ = loadMeta(m.store, hookKey, &h.done) // or else it runs once more
	return h
}

func hookStateOf(s *bulletin.State) hookState { return hookState{s.Whole, s.Takedowns.Serial} }

func (h *hook) due(s *bulletin.State) bool {
	return h.config.OnSwitch != "" && s.Whole > 0 && hookStateOf(s) != h.done
}

// run keeps catching up until ctx ends.
func (h *hook) run(ctx context.Context) {
	if h.config.OnSwitch == "" {
		return
	}
	<-h.informed
	const firstRetry = time.Second / 2
	for retry := (backoff{longest: time.Minute, last: firstRetry}); ; {
		if _, err := h.board.Wait(ctx, h.due); err != nil {
			return
		}
		err := h.catchUpInTime(ctx)
		if ctx.Err() != nil {
			return
		}
		h.health.report(hooking, err)
		if err != nil {
			retry.pause(ctx)
		} else {
			retry.last = firstRetry
		}
	}
}

// catchUpInTime is catchUp, but stops a run that holds up the next for too long.
func (h *hook) catchUpInTime(ctx context.Context) error {
	began := hookStateOf(h.board.State())
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	beside.Go(func() {
		defer stop()
		_, _ = h.board.Wait(ctx, func(s *bulletin.State) bool { return hookStateOf(s) != began }) // or the run has ended
		if !delay.For(ctx, h.overdue) {
			return
		}
		h.health.report(hooking, fmt.Errorf("its run for version %d hasn't ended, and holds up the next", began.Version))
		waiting, cancel := context.WithTimeout(ctx, h.limit-h.overdue)
		defer cancel()
		_, _ = h.board.Wait(waiting, func(s *bulletin.State) bool { return s.Takedowns.Serial != began.Takedowns })
	})
	return h.catchUp(ctx)
}

// catchUp runs the command, if anything has happened since it last succeeded.
func (h *hook) catchUp(ctx context.Context) error {
	state := h.board.State()
	if !h.due(state) {
		return nil
	}
	shell := exec.CommandContext(ctx, "/bin/sh", "-c", h.config.OnSwitch)
	shell.Env = append(os.Environ(), fmt.Sprint("SLIPWAY_VERSION=", state.Whole), fmt.Sprint("SLIPWAY_PREVIOUS_VERSION=", h.done.Version))
	shell.Stdout = os.Stderr // clear of the version that --once prints
	shell.Stderr = os.Stderr
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }
	shell.WaitDelay = hookStopTime
	if err := shell.Run(); err != nil {
		return fmt.Errorf("on_switch for version %d: %w", state.Whole, err)
	}
	h.done = hookStateOf(state)
	_ = saveMeta(h.store, hookKey, h.done) // or else it runs once more after a restart
	return nil
}
