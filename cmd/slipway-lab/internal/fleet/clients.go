package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

// clients are the lab's load command, in the hub or else in each region. In processes
// of their own, they don't hold up the goroutines that carry packets and time mirrors.
type clients []*process.Process

// newClients splits the sessions evenly between Slipway's own client and stock ones, if there are redirectors.
func newClients(site *Site, repo string, o load.Options, redirectors []*cluster.Server) (clients, error) {
	if len(redirectors) == 0 {
		return clientsOfAKind(site, repo, o)
	}
	o.PerHour /= 2
	own, ownErr := clientsOfAKind(site, repo, o)
	for _, redirector := range redirectors {
		o.Redirectors = append(o.Redirectors, redirector.URL)
	}
	stock, stockErr := clientsOfAKind(site, repo, o)
	return append(own, stock...), errors.Join(ownErr, stockErr)
}

func clientsOfAKind(site *Site, repo string, o load.Options) (all clients, _ error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var regions []roster.Region
	switch {
	case o.PerHour <= 0:
	case site.Internet != nil:
		regions = roster.Regions
	default:
		regions = []roster.Region{""}
	}
	folder, seed := "clients", site.Tree.Seed
	if len(o.Redirectors) > 0 {
		folder, seed = "stock-clients", seed+uint64(len(regions))
	}
	for i, region := range regions {
		out := filepath.Join(site.Out, folder, region.String())
		if err := os.MkdirAll(out, 0o755); err != nil {
			return nil, err
		}
		cmd := process.Command{Path: program, Env: []string{"TMPDIR=" + site.Scratch}, Args: []string{
			"load", "--repo", repo, "--mirrors", site.rosterFile(), "--for", "0", "--out", out,
			fmt.Sprint("--sessions=", o.PerHour), fmt.Sprint("--own-choice=", o.OwnChoice), fmt.Sprint("--seed=", seed+uint64(i)),
		}}
		for _, url := range o.Redirectors {
			cmd.Args = append(cmd.Args, "--redirector", url)
		}
		if host := site.Clients[region]; host != nil {
			cmd.Place = host.Do
			cmd.Args = append(cmd.Args, "--region", region.String())
			for _, address := range site.clientAddresses[region] {
				cmd.Args = append(cmd.Args, "--from", address.String())
			}
		}
		all = append(all, &process.Process{Command: cmd, Log: filepath.Join(out, "log")})
	}
	return all, nil
}

// sideshow runs the clients, waits for their last sessions, and adds their reports.
func (all clients) sideshow(report *Report) lag.Sideshow {
	return func(ctx context.Context, _ *lag.Record) (err error) {
		for _, p := range all {
			if err := p.Start(); err != nil {
				return err
			}
		}
		<-ctx.Done()
		var stopping sync.WaitGroup
		for _, p := range all {
			stopping.Go(func() { p.Stop(load.SessionTimeout + time.Minute) })
		}
		stopping.Wait()
		for _, p := range all {
			theirs, readErr := ReadReport(filepath.Dir(p.Log))
			report.Loads = append(report.Loads, theirs.Loads...)
			err = errors.Join(err, readErr)
		}
		return err
	}
}
