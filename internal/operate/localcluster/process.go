package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// stopTimeout is how long a process has to end after SIGTERM.
const stopTimeout = 15 * time.Second

// processes are the nodes of a cluster.
type processes struct {
	program, logs string
	died          func(error) // hears of a node that ends before stop
	pids          map[string]int

	cancels []context.CancelFunc
	running sync.WaitGroup
}

func (p *processes) command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, p.program, args...)
	cmd.SysProcAttr = childAttributes()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = stopTimeout
	return cmd
}

// start runs a node until stop.
func (p *processes) start(name string, args ...string) error {
	log, err := os.OpenFile(filepath.Join(p.logs, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	p.cancels = append(p.cancels, cancel)
	cmd := p.command(ctx, args)
	cmd.Stdout = log
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.pids[name] = cmd.Process.Pid
	p.running.Go(func() {
		_ = cmd.Wait()
		if ctx.Err() == nil {
			p.died(fmt.Errorf("%s has stopped (%v); its log is %s", name, cmd.ProcessState, log.Name()))
		}
	})
	return nil
}

// run runs a command to its end, and returns what it printed.
func (p *processes) run(ctx context.Context, stderr io.Writer, args ...string) (string, error) {
	cmd := p.command(ctx, args)
	cmd.Stderr = stderr
	printed, err := cmd.Output()
	return string(printed), err
}

// stop ends the nodes, and waits for them.
func (p *processes) stop() {
	for _, cancel := range p.cancels {
		cancel()
	}
	p.running.Wait()
}
