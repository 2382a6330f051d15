package main

import (
	"errors"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/trickle"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

func init() { register(newTrickleCommand) }

func newTrickleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "trickle",
		Short:   "Stand in front of a mirror, and pass on its announcements at once but its content slowly",
		Example: `  slipway-lab trickle --listen :8080 --mirror http://127.0.0.1:8081`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	listen := flags.String("listen", ":8080", "the `address` that the mirror advertises")
	mirror := flags.String("mirror", "http://127.0.0.1:8081", "the `URL` at which the mirror listens")
	prefixes := flags.StringSlice("slow", []string{"/objects", "/parts/", "/shreds"}, "how the `paths` of slow replies begin")
	rate := units.Rate(600_000)
	flags.Var(&rate, "rate", "what each caller gets")
	fault := flags.String("fault", "trickle", "what befalls those replies: trickle, withhold or lie")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		target, err := url.Parse(*mirror)
		if err := errors.Join(err, trust.CheckURL(*mirror)); err != nil {
			return err
		}
		switch *fault {
		case "trickle":
			return serve(cmd.Context(), *listen, trickle.Proxy(target, *prefixes, rate))
		case "withhold":
			return serve(cmd.Context(), *listen, trickle.Withholder(target, *prefixes))
		case "lie":
			return serve(cmd.Context(), *listen, trickle.Liar(target, *prefixes))
		}
		return errors.New("--fault must be trickle, withhold or lie")
	}
	return cmd
}
