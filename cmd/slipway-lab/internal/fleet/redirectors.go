package fleet

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/delay"
)

// startRedirectors starts one on each of the site's hosts for them, and waits until each gives an index.
func startRedirectors(ctx context.Context, site *Site, c *cluster.Cluster) (all []*cluster.Server, _ error) {
	var addresses, peers []string
	for _, host := range site.redirectors {
		address := fmt.Sprintf("%s:%d", host.Addr, MirrorPort)
		addresses, peers = append(addresses, address), append(peers, "--peer", "http://"+address)
	}
	for i, host := range site.redirectors {
		all = append(all, c.AddRedirector(fmt.Sprint("redirector-", i), addresses[i], host.Do, peers...))
		if err := all[i].Start(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for _, redirector := range all {
		for {
			_, err := cluster.Get(ctx, http.DefaultClient, redirector.URL+"/"+standin.SerialPath)
			if err == nil {
				break
			}
			if !delay.For(ctx, 200*time.Millisecond) {
				return nil, fmt.Errorf("%s gives no index: %w", redirector.Name, err)
			}
		}
	}
	return all, nil
}
