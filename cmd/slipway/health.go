package main

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func init() { register(newHealthCommand) }

func newHealthCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "health [URL]",
		Short: "Exit 0 if a server can give readers a version",
		Long: `Ask a server's /healthz, as a container with no curl must. Without a URL, ask the
server that $SLIPWAY_LISTEN describes. Exit 6 if it isn't healthy.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			url, err := healthURL(args)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout())
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
			if err != nil {
				return err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return fail.As(fail.ErrUnavailable, "%w", err)
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				body, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status will do
				reason := cmp.Or(response.Header.Get(wire.HeaderReason), strings.TrimSpace(string(body)))
				return fail.As(fail.ErrUnavailable, "%s gave %s: %s", url, response.Status, progress.Printable(reason))
			}
			return printResult(cmd, map[string]bool{"healthy": true}, "healthy")
		},
	}
}

func healthURL(args []string) (string, error) {
	if len(args) == 0 {
		host, port, err := net.SplitHostPort(os.Getenv(variableOf("listen")))
		if err != nil {
			return "", fail.As(fail.ErrUsage, "give a URL, or set SLIPWAY_LISTEN as for the server")
		}
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host = "127.0.0.1"
		}
		return "http://" + net.JoinHostPort(host, port), nil
	}
	url := strings.TrimRight(args[0], "/")
	if err := trust.CheckURL(url); err != nil {
		return "", fail.As(fail.ErrUsage, "%w", err)
	}
	return url, nil
}
