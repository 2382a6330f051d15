package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

// Role is a set of processes that do one job.
type Role struct {
	Name      string
	Processes []*process.Process
	Hosts     []*network.Host // whose uploads are counted
}

// Cost is what the counted publishes took, from when the first was due until
// the run ended.
type Cost struct {
	Seconds float64 `json:"seconds"`
	// OriginBytes is all that left the origin's link, for mirrors and clients.
	OriginBytes uint64 `json:"origin_bytes"`
	// Copies is OriginBytes over the changes' payload.
	Copies float64 `json:"origin_copies"`
	// Received is what a fast mirror's link carried to it for each publish, at the median and at most.
	MedianReceived uint64     `json:"median_received_bytes"`
	MaxReceived    uint64     `json:"max_received_bytes"`
	Publishes      int        `json:"publishes"`
	Payload        uint64     `json:"mean_payload_bytes"`
	Roles          []RoleCost `json:"roles"`
	// MeanCores and PeakCores are the whole machine's, the peak over half a
	// second. A peak near the number of cores means that the lag measures the CPU.
	MeanCores float64 `json:"machine_mean_cores"`
	PeakCores float64 `json:"machine_peak_cores"`
	PeakData  uint64  `json:"peak_data_bytes"` // in the tmpfs
	// Late is the share of the Internet fleet's packets that the lab held too long, for want of CPU.
	Late float64 `json:"late_packets"`
}

// RoleCost is the usage of one role's processes.
type RoleCost struct {
	Name       string  `json:"name"`
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpu_seconds"` // of all together
	SentBytes  uint64  `json:"sent_bytes"`  // likewise
	MedianRSS  uint64  `json:"median_peak_rss"`
	MaxRSS     uint64  `json:"max_peak_rss"`
	Crashes    int     `json:"crashes"`
}

// meter is a sideshow that fills in the cost.
func (s *Site) meter(cost *Cost, roles []Role) lag.Sideshow {
	return func(ctx context.Context, r *lag.Record) error {
		if !delay.For(ctx, time.Until(r.Began())) {
			return nil
		}
		start := time.Now()
		before, usedBeforeErr := usage(roles)
		sentBefore, firstErr := s.originSent()
		receivedBefore, beforeErr := s.received()
		machineErr := cost.watchMachine(ctx, s.Scratch)
		sentAfter, lastErr := s.originSent()
		received, afterErr := s.received()

		cost.Seconds = time.Since(start).Seconds()
		if s.paths != nil {
			cost.Late = s.paths.Late()
		}
		cost.OriginBytes = sentAfter - sentBefore
		var usedErr error
		cost.Roles, usedErr = usage(roles)
		for i := range cost.Roles {
			cost.Roles[i].CPUSeconds -= before[i].CPUSeconds
			cost.Roles[i].SentBytes -= before[i].SentBytes
		}
		var payload int64
		for _, p := range r.Counted() {
			payload += p.Size()
		}
		cost.Copies = float64(cost.OriginBytes) / float64(payload)
		cost.Publishes = len(r.Counted())
		publishes := uint64(cost.Publishes)
		for i := range received {
			received[i] = (received[i] - receivedBefore[i]) / publishes
		}
		slices.Sort(received)
		cost.MedianReceived = received[len(received)/2]
		cost.MaxReceived = slices.Max(received)
		cost.Payload = uint64(payload) / publishes
		return errors.Join(usedBeforeErr, usedErr, firstErr, beforeErr, machineErr, lastErr, afterErr)
	}
}

// received returns each fast mirror's count of bytes, or all mirrors' if none is fast.
func (s *Site) received() (counts []uint64, err error) {
	anyFast := slices.ContainsFunc(s.Roster, roster.Mirror.Fast)
	for i, m := range s.Roster {
		if m.Fast() || !anyFast {
			count, countErr := s.Hosts[i].Received()
			counts = append(counts, count)
			err = errors.Join(err, countErr)
		}
	}
	return counts, err
}

func usage(roles []Role) (costs []RoleCost, err error) {
	for _, role := range roles {
		cost := RoleCost{Name: role.Name, Processes: len(role.Processes)}
		var peaks []uint64
		for _, p := range role.Processes {
			used := p.Usage()
			cost.CPUSeconds += used.CPU.Seconds()
			cost.Crashes += p.Crashes()
			peaks = append(peaks, used.PeakRSS)
		}
		for _, host := range role.Hosts {
			sent, sentErr := host.Sent()
			cost.SentBytes += sent
			err = errors.Join(err, sentErr)
		}
		slices.Sort(peaks)
		if len(peaks) > 0 {
			cost.MedianRSS = peaks[len(peaks)/2]
			cost.MaxRSS = peaks[len(peaks)-1]
			costs = append(costs, cost)
		}
	}
	lab := process.UsageOf(os.Getpid())
	return append(costs, RoleCost{Name: "the lab", Processes: 1, CPUSeconds: lab.CPU.Seconds(), MedianRSS: lab.PeakRSS, MaxRSS: lab.PeakRSS}), err
}

// watchMachine samples the processors and the tmpfs until ctx ends.
func (c *Cost) watchMachine(ctx context.Context, scratch string) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var first, last float64
	var start, lastAt time.Time
	for ok := true; ok; ok = delay.For(ctx, 500*time.Millisecond) {
		var disk unix.Statfs_t
		stat, err := proc.Stat()
		if err = errors.Join(err, unix.Statfs(scratch, &disk)); err != nil {
			return err
		}
		c.PeakData = max(c.PeakData, (disk.Blocks-disk.Bfree)*uint64(disk.Bsize))
		cpu := stat.CPUTotal
		now := time.Now()
		busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		if start.IsZero() {
			first = busy
			start = now
		} else {
			c.PeakCores = max(c.PeakCores, (busy-last)/now.Sub(lastAt).Seconds())
			c.MeanCores = (busy - first) / now.Sub(start).Seconds()
		}
		last = busy
		lastAt = now
	}
	return nil
}

func (c Cost) String() string {
	text := fmt.Sprintf("origin sent %v in %.0f s: %.2f copies of each change\n", units.Bytes(c.OriginBytes), c.Seconds, c.Copies)
	text += fmt.Sprintf("a fast mirror received %d kB a publish, or %.2f copies, at the median; %.2f copies at most\n",
		c.MedianReceived/1000, float64(c.MedianReceived)/float64(c.Payload), float64(c.MaxReceived)/float64(c.Payload))
	for _, r := range c.Roles {
		text += fmt.Sprintf("%s (%d): %.2f cores in all; peak RSS %d MiB at the median, %d MiB at most\n",
			r.Name, r.Processes, r.CPUSeconds/c.Seconds, r.MedianRSS>>20, r.MaxRSS>>20)
		if r.SentBytes > 0 {
			pairs := float64(r.Processes * c.Publishes)
			payload := pairs * float64(c.Payload)
			text += fmt.Sprintf("  each took %.3f s of CPU a publish, or %.1f s/GB, and sent %.2f copies\n", r.CPUSeconds/pairs, r.CPUSeconds/payload*1e9, float64(r.SentBytes)/payload)
		}
	}
	if c.Late > 0 {
		text += fmt.Sprintf("the lab delivered %.1f%% of packets over %v late\n", 100*c.Late, network.Tolerance)
	}
	return text + fmt.Sprintf("machine: %.1f cores busy, %.1f at the peak; %v of data at the peak\n", c.MeanCores, c.PeakCores, units.Bytes(c.PeakData))
}

// Err reports servers that ended without being asked to.
func (c Cost) Err() (err error) {
	for _, r := range c.Roles {
		if r.Crashes > 0 {
			err = errors.Join(err, fmt.Errorf("%d processes among the %s crashed: see the logs", r.Crashes, r.Name))
		}
	}
	return err
}
