package watch

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/slipway/internal/base/delay"
)

const (
	readEvery = 500 * time.Millisecond
	// frozenAfter is a gap between readings that only a frozen host explains.
	frozenAfter = 3 * time.Second
)

// Meter says what to read besides the host's links and processors.
type Meter struct {
	PIDFile string       // names the server's process; it is read each time, since the server may restart
	Peers   []netip.Addr // hosts whose share of the bytes sent is counted apart
}

// reading is the host and the server at one moment. Counters are totals so far.
type reading struct {
	At       time.Time           `json:"at"`
	Links    map[string]counters `json:"links"`
	ToPeers  uint64              `json:"to_peers,omitempty"`
	HostBusy float64             `json:"host_cpu_s"`
	PID      int                 `json:"pid"`
	CPU      float64             `json:"cpu_s"`
	RSS      uint64              `json:"rss"`
	Files    int                 `json:"open_files"`
	Down     bool                `json:"down,omitempty"` // the process is gone or stopped
}

type counters struct {
	Received uint64 `json:"received"`
	Sent     uint64 `json:"sent"`
}

func (w *Watcher) meter(ctx context.Context) {
	peers := peerCounter{peers: w.Meter.Peers}
	for ok := true; ok; ok = delay.For(ctx, readEvery) {
		r := reading{At: time.Now(), ToPeers: peers.sent()}
		r.readHost()
		if w.Meter.PIDFile != "" {
			r.Down = !r.readProcess(w.Meter.PIDFile)
		}
		w.mu.Lock()
		w.readings = append(w.readings, r)
		w.log(r)
		w.mu.Unlock()
	}
}

func (r *reading) readHost() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	r.Links = map[string]counters{}
	devices, _ := proc.NetDev() // what can't be read shows as zero in the report
	for name, device := range devices {
		if device.RxBytes > 0 {
			r.Links[name] = counters{Received: device.RxBytes, Sent: device.TxBytes}
		}
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	r.HostBusy = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}

// readProcess reports whether the process is running.
func (r *reading) readProcess(pidFile string) bool {
	text, err := os.ReadFile(pidFile)
	if err != nil {
		return false
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return false
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	if err != nil {
		return false
	}
	r.PID = pid
	r.CPU = stat.CPUTime()
	r.RSS = uint64(stat.ResidentMemory())
	r.Files, _ = process.FileDescriptorsLen() // none if it has just ended
	const stopped, zombie = "T", "Z"
	return stat.State != stopped && stat.State != zombie
}

// Usage is what a server and its host used over a span of time.
type Usage struct {
	Seconds  float64 `json:"seconds"`
	Received uint64  `json:"received"` // on the host's link, with headers
	Sent     uint64  `json:"sent"`
	ToPeers  uint64  `json:"to_peers"` // of Sent, without headers
	CPU      float64 `json:"cpu_s"`
	// HostPeak is the most of the host's cores that were busy from one reading to the next.
	HostPeak  float64 `json:"host_peak_cores"`
	PeakRSS   uint64  `json:"peak_rss"`
	PeakFiles int     `json:"peak_open_files"`
	// Outages are when the process was gone or stopped, or the whole host was frozen.
	Outages []Span `json:"outages,omitempty"`
	// TCP is the host's congestion control and its link's MTU.
	TCP string `json:"tcp"`
}

// Span is a stretch of time.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// summarize covers the readings from the last one before since.
func summarize(readings []reading, since time.Time, link string) Usage {
	var u Usage
	if len(readings) == 0 {
		return u
	}
	next, _ := slices.BinarySearchFunc(readings, since, func(r reading, t time.Time) int { return r.At.Compare(t) })
	if next == 0 { // the watcher started later, with its host
		u.addOutage(since, readings[0].At)
	}
	readings = readings[max(next-1, 0):]
	first := readings[0]
	last := readings[len(readings)-1]
	u.Seconds = last.At.Sub(first.At).Seconds()
	u.Received = last.Links[link].Received - first.Links[link].Received
	u.Sent = last.Links[link].Sent - first.Links[link].Sent
	u.ToPeers = last.ToPeers - first.ToPeers
	for i, now := range readings[1:] {
		before := readings[i]
		gap := now.At.Sub(before.At)
		if now.PID == before.PID {
			u.CPU += now.CPU - before.CPU
		} else {
			u.CPU += now.CPU
		}
		u.HostPeak = max(u.HostPeak, (now.HostBusy-before.HostBusy)/gap.Seconds())
		u.PeakRSS = max(u.PeakRSS, now.RSS)
		u.PeakFiles = max(u.PeakFiles, now.Files)
		if before.Down || now.Down || now.PID != before.PID || gap > frozenAfter {
			u.addOutage(before.At, now.At)
		}
	}
	return u
}

func (u *Usage) addOutage(from, to time.Time) {
	last := len(u.Outages) - 1
	if last >= 0 && u.Outages[last].To.Equal(from) {
		u.Outages[last].To = to
		return
	}
	u.Outages = append(u.Outages, Span{From: from, To: to})
}
