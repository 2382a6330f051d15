package main

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
)

func init() { register(newWatchCommand) }

func newWatchCommand() *cobra.Command {
	watcher := &watch.Watcher{Log: io.Discard}
	var peers []string
	var out string
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "On a server's host, note when each version first gives right bytes, for the lag command to read",
		Long: `On a server's host, note when each version first gives right bytes, and what the server uses.
The record can be read over HTTP, on the server's port plus 1000.`,
		Example: `  slipway-lab watch --mirror http://127.0.0.1:8080 --pid-file mirror.pid --out watch.jsonl
  slipway-lab watch --mirror http://127.0.0.1:7000 --pid-file origin.pid --peer 10.0.0.2,10.0.0.3`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&watcher.Server, "mirror", "http://127.0.0.1:8080", "the `URL` of the mirror or origin node on this host")
	flags.StringVar(&watcher.Meter.PIDFile, "pid-file", "", "a `file` with the server's process id, to record its CPU, memory, open files and outages")
	flags.StringSliceVar(&peers, "peer", nil, "the origin's `hosts`, to count what this node sends them apart")
	flags.StringVar(&out, "out", "", "also add the record to this `file`, as lines of JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		watcher.Server = strings.TrimSuffix(watcher.Server, "/")
		_, port, err := watch.Address(watcher.Server)
		if err != nil {
			return err
		}
		for _, peer := range peers {
			addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", peer)
			if err != nil {
				return err
			}
			for _, address := range addresses {
				watcher.Meter.Peers = append(watcher.Meter.Peers, address.Unmap())
			}
		}
		if out != "" {
			file, err := os.OpenFile(out, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			defer file.Close()
			watcher.Log = file
		}
		go watcher.Run(ctx)
		return serve(ctx, ":"+port, watcher)
	}
	return cmd
}

// serve answers requests at an address until ctx ends.
func serve(ctx context.Context, addr string, handler http.Handler) error {
	server := &http.Server{Addr: addr, Handler: handler, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
