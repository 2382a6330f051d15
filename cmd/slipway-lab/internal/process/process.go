// Package process starts, kills, pauses and meters the lab's child processes.
// Each leads a process group, which is signalled as one, and none outlives the lab.
package process

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/delay"
)

// A Place calls start where the process should run, such as in a network
// namespace. The nil Place is the lab's own.
type Place func(start func() error) error

// Command says what to run.
type Command struct {
	Path  string
	Args  []string
	Env   []string // added to PATH, which is all that a child inherits
	Place Place
	Nice  int // how much lower its priority is than the lab's
	Stdin io.Reader
}

// starting counts the children that have yet to exec. Each holds one of the Go scheduler's processors until then, for
// long on a busy host. With none left, the lab would notice nothing, and stop no stopwatch, until a burst had all started.
var starting = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

func (c Command) start(ctx context.Context, stdout, stderr io.Writer) (*exec.Cmd, error) {
	if c.Nice != 0 {
		c.Path, c.Args = "nice", append([]string{"-n", strconv.Itoa(c.Nice), c.Path}, c.Args...)
	}
	cmd := exec.CommandContext(ctx, c.Path, c.Args...)
	cmd.Env = append([]string{"PATH=" + os.Getenv("PATH")}, c.Env...)
	cmd.Stdin = c.Stdin
	cmd.Stdout = stdout
	cmd.Stderr = stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute // for a pipe that the command has left open
	starting <- struct{}{}
	defer func() { <-starting }()
	if c.Place == nil {
		return cmd, cmd.Start()
	}
	return cmd, c.Place(cmd.Start)
}

// Output runs the command to its end and returns its standard output. A failure
// carries its standard error, and wraps an [exec.ExitError] if it ran.
func (c Command) Output(ctx context.Context) (string, error) {
	var stdout bytes.Buffer
	err := c.run(ctx, &stdout, (*exec.Cmd).Wait)
	return stdout.String(), err
}

// Meter is like Output, but streams the standard output and returns what the
// command consumed.
func (c Command) Meter(ctx context.Context, stdout io.Writer) (used Usage, err error) {
	err = c.run(ctx, stdout, func(cmd *exec.Cmd) error {
		peak := watchMemory(cmd.Process.Pid)
		err := cmd.Wait()
		used = Usage{cpuOf(cmd), peak()}
		return err
	})
	return used, err
}

func (c Command) run(ctx context.Context, stdout io.Writer, wait func(*exec.Cmd) error) error {
	var stderr bytes.Buffer
	cmd, err := c.start(ctx, stdout, &stderr)
	if err == nil {
		err = wait(cmd)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", filepath.Base(c.Path), strings.Join(c.Args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return nil
}

func cpuOf(ended *exec.Cmd) time.Duration {
	return ended.ProcessState.UserTime() + ended.ProcessState.SystemTime()
}

// Process is a server that can be started again after it ends. Its methods are
// safe for concurrent use.
type Process struct {
	Command
	Log string // the file that its output is appended to

	mu      sync.Mutex
	running *run  // nil while down
	past    Usage // of the runs that have ended
	crashes int
}

type run struct {
	pid    int
	ending bool // the lab asked it to
	ended  chan struct{}
}

func (r *run) signal(signal syscall.Signal) {
	_ = syscall.Kill(-r.pid, signal) // fails only if it has just ended
}

// Usage is what a process has consumed over all of its runs.
type Usage struct {
	CPU     time.Duration
	PeakRSS uint64 // bytes
}

// Start starts the process unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, err := p.start(context.Background(), log, log)
	if err != nil {
		return err
	}
	current := &run{pid: cmd.Process.Pid, ended: make(chan struct{})}
	p.running = current
	go func() {
		_ = cmd.Wait() // the log says why; Crashes says whether it was asked to
		p.mu.Lock()
		defer p.mu.Unlock()
		p.past.CPU += cpuOf(cmd)
		if !current.ending {
			p.crashes++
		}
		p.running = nil
		close(current.ended)
	}()
	return nil
}

// Serve starts the process, and waits until addr accepts connections.
func (p *Process) Serve(ctx context.Context, addr string) error {
	if err := p.Start(); err != nil {
		return err
	}
	for p.Running() && delay.For(ctx, 10*time.Millisecond) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			return conn.Close()
		}
	}
	log, _ := os.ReadFile(p.Log) // only a help with the error
	return fmt.Errorf("%s didn't start: %s", p.Path, log)
}

// Kill ends the process with SIGKILL and waits until it is gone.
func (p *Process) Kill() { p.end(syscall.SIGKILL) }

// Stop asks the process to end with SIGTERM, and reports whether it did in time.
// If not, it is killed.
func (p *Process) Stop(grace time.Duration) bool {
	force := time.AfterFunc(grace, p.Kill)
	p.Resume()
	p.end(syscall.SIGTERM)
	return force.Stop()
}

func (p *Process) end(signal syscall.Signal) {
	p.Usage() // notes the peak while there is one to read
	p.mu.Lock()
	current := p.running
	if current != nil {
		current.ending = true
		current.signal(signal)
	}
	p.mu.Unlock()
	if current != nil {
		<-current.ended
	}
}

// Pause freezes the process, as a stalled machine would be.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		p.running.signal(signal)
	}
}

// LimitFileSize makes a running process's writes fail beyond an offset.
func (p *Process) LimitFileSize(bytes uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return nil
	}
	return unix.Prlimit(p.running.pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil)
}

// Running reports whether the process exists, paused or not.
func (p *Process) Running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running != nil
}

// Crashes counts the times that the process ended without being asked to.
func (p *Process) Crashes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crashes
}

// Usage returns what the process has consumed so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	var current Usage
	if p.running != nil {
		current = UsageOf(p.running.pid)
	}
	// Not from wait4, whose figure includes the lab's own memory at the fork.
	p.past.PeakRSS = max(p.past.PeakRSS, current.PeakRSS)
	return Usage{p.past.CPU + current.CPU, p.past.PeakRSS}
}

// UsageOf returns a live process's usage, or zero if it has ended.
func UsageOf(pid int) Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := proc.Stat()
	status, _ := proc.NewStatus()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), status.VmHWM}
}
