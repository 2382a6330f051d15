//go:build ignore

// Command check-ins plays one part, from a moment given in Unix seconds. run.sh puts the parts together.
//
//	check-ins CONF grant COUNT 0
//	check-ins CONF mirrors COUNT MOMENT    each connects from its own address, and checks in every 8 s or so
//	check-ins CONF builders COUNT MOMENT   each asks for a ticket, from one address and with the admin's key
//
// RESUME=1 resumes TLS sessions.
package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fleet"
)

const settled, length = 20 * time.Second, 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	repo := must(config.LoadRepo(os.Args[1] + "/repo.toml"))
	admin := must(credential.Load(os.Args[1] + "/admin.key"))
	granter := must(control.Open(repo, os.Args[1]+"/admin.key", time.Minute))
	var dials, failures atomic.Int64
	client := func(key *credential.Credential, from net.IP) *control.Client {
		secure := must(key.ClientTLS(repo.Authority))
		if os.Getenv("RESUME") != "" {
			secure.ClientSessionCache = tls.NewLRUClientSessionCache(4)
		}
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
		return control.NewClientWith(repo.Origins, &http.Transport{TLSClientConfig: secure, MaxIdleConnsPerHost: 64,
			DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
				dials.Add(1)
				return dialer.DialContext(ctx, network, addr)
			}}, 5*time.Second)
	}
	part, count := os.Args[2], must(strconv.Atoi(os.Args[3]))
	clients := make([]*control.Client, count)
	for i := range clients {
		file := fmt.Sprint(os.Args[1], "/", i, ".key")
		switch part {
		case "grant":
			key := must(admin.Issue(credential.Mirror, fmt.Sprint("m", i)))
			must(0, key.Save(file))
			must(control.AddGrant.Do(ctx, granter, control.Grant{Name: key.Name, Role: key.Role, Key: key.Key}))
		case "mirrors":
			clients[i] = client(must(credential.Load(file)), net.IPv4(127, 1, byte(i/250), byte(i%250+1)))
		case "builders":
			clients[i] = client(admin, net.IPv4(127, 2, 0, 1))
		}
	}
	if part == "grant" {
		return
	}

	var mu sync.Mutex
	times := map[string][]time.Duration{}
	note := func(kind string, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		times[kind] = append(times[kind], time.Since(since).Round(time.Millisecond))
	}
	start := time.Unix(int64(must(strconv.Atoi(os.Args[4]))), 0)
	time.Sleep(time.Until(start))
	for _, c := range clients {
		go func() {
			if part == "builders" {
				for _, err := c.BeginNamed(ctx, ""); err != nil; _, err = c.BeginNamed(ctx, "") {
					failures.Add(1)
				}
				note("a builder's ticket", start)
				time.AfterFunc(3*time.Second, c.Close)
				return
			}
			for first := true; ; {
				began := time.Now()
				if _, err := c.CheckIn(ctx, fleet.Report{}); err != nil {
					failures.Add(1)
					time.Sleep(time.Second + rand.N(4*time.Second))
					continue
				}
				if first {
					note("first check-in", start)
				} else if began.Sub(start) > settled {
					note("later check-ins", began)
				}
				first = false
				time.Sleep(6*time.Second + rand.N(4*time.Second))
			}
		}()
	}
	time.Sleep(time.Until(start.Add(settled)))
	early := dials.Load()
	time.Sleep(time.Until(start.Add(length)))
	mu.Lock()
	for _, kind := range []string{"first check-in", "a builder's ticket", "later check-ins"} {
		if t := times[kind]; len(t) > 0 {
			slices.Sort(t)
			fmt.Printf("%s: %d, p50 %v, p99 %v\n", kind, len(t), t[len(t)/2], t[len(t)*99/100])
		}
	}
	fmt.Printf("%s: %d connections at first, and then %.0f a second; %d calls failed\n", part, early, float64(dials.Load()-early)/(length-settled).Seconds(), failures.Load())
}
