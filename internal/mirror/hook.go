package mirror

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
)

const (
	hookKey = "mirror/hook/1"
	// hookStopTime is how long the command has to end after SIGTERM.
	hookStopTime = 2 * time.Second
)

// A hook runs the operator's command after switches and takedowns: one run at a time, beside
// all else, and for the newest state only. What it last succeeded for is saved, so that
// neither a failure nor a crash loses a run.
type hook struct {
	*Mirror
	done hookState
}

type hookState struct {
	Version   uint64 `json:"version"`
	Takedowns uint64 `json:"takedowns"` // the orders' serial
}

func (m *Mirror) newHook() *hook {
	h := &hook{Mirror: m}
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
		err := h.catchUp(ctx)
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
