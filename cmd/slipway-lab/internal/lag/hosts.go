package lag

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
)

// Hosts is what the watchers say that the counted publishes took.
type Hosts struct {
	Publishes int    `json:"publishes"`
	Payload   int64  `json:"payload_bytes"` // of them all
	All       []Host `json:"all"`
}

// Host is one server's usage.
type Host struct {
	roster.Mirror
	Origin bool `json:"origin"`
	Silent bool `json:"silent"` // its watcher didn't answer at the end
	watch.Usage
}

func (h Host) role() string {
	switch {
	case h.Origin:
		return "origin nodes"
	case h.Relay:
		return fmt.Sprintf("%4d Mbit/s relays", h.Mbit)
	}
	return fmt.Sprintf("%4d Mbit/s others", h.Mbit)
}

func (h *Hosts) copies(bytes uint64) float64 { return float64(bytes) / float64(h.Payload) }

func (h *Hosts) String() string {
	roles := map[string][]Host{}
	settings := map[string]int{}
	var silent, interrupted []string
	var originSent, replicated uint64
	for _, host := range h.All {
		if host.Silent {
			silent = append(silent, host.Name)
			continue
		}
		roles[host.role()] = append(roles[host.role()], host)
		settings[host.TCP]++
		if len(host.Outages) > 0 {
			interrupted = append(interrupted, host.Name)
		}
		if host.Origin {
			originSent += host.Sent
			replicated += host.ToPeers
		}
	}

	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "median (most)\thosts\tkB in a publish\tcopies in\tcopies out\tCPU s a publish\thost's peak cores\tRSS MiB\topen files")
	for _, role := range slices.Backward(slices.Sorted(maps.Keys(roles))) {
		column := func(decimals int, of func(Host) float64) string {
			var values []float64
			for _, host := range roles[role] {
				values = append(values, of(host))
			}
			slices.Sort(values)
			return fmt.Sprintf("%.*f (%.*f)", decimals, values[len(values)/2], decimals, values[len(values)-1])
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", role, len(roles[role]),
			column(0, func(host Host) float64 { return float64(host.Received) / 1e3 / float64(h.Publishes) }),
			column(2, func(host Host) float64 { return h.copies(host.Received) }),
			column(2, func(host Host) float64 { return h.copies(host.Sent) }),
			column(2, func(host Host) float64 { return host.CPU / float64(h.Publishes) }),
			column(1, func(host Host) float64 { return host.HostPeak }),
			column(0, func(host Host) float64 { return float64(host.PeakRSS >> 20) }),
			column(0, func(host Host) float64 { return float64(host.PeakFiles) }))
	}
	table.Flush()
	fmt.Fprintf(&text, "the origin sent %.2f copies of each change, and %.2f more between its nodes\n", h.copies(originSent)-h.copies(replicated), h.copies(replicated))
	for _, setting := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&text, "%d hosts ran %s\n", settings[setting], setting)
	}
	if len(interrupted) > 0 {
		fmt.Fprintf(&text, "%d were dead or frozen for a time: %s\n", len(interrupted), strings.Join(interrupted, " "))
	}
	if len(silent) > 0 {
		fmt.Fprintf(&text, "%d watchers didn't answer: %s\n", len(silent), strings.Join(silent, " "))
	}
	return text.String()
}
