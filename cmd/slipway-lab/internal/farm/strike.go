package farm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/base/delay"
)

// rest is how long the origin is left whole before a strike, so that its nodes have seen how even their heartbeats are.
const rest = 5 * time.Second

// A strike kills or freezes the nodes at some sites while a publish is under way.
type strike struct {
	sites   []int
	freeze  bool
	restart bool // at once, and not only after the publish
}

// striking returns a row's measure.
func striking(s strike) func(*farm, context.Context) (string, error) {
	return func(f *farm, ctx context.Context) (string, error) { return s.measure(ctx, f) }
}

// measure spreads its strikes evenly over the time that a publish takes with no fault.
func (s strike) measure(ctx context.Context, f *farm) (string, error) {
	var calm, struck []sample.Seconds
	for i := range f.Count {
		if err := f.restAtHome(ctx); err != nil {
			return "", err
		}
		usual, err := f.publish(ctx, "builder-0", routineFile)
		if err != nil {
			return "", err
		}
		calm = append(calm, usual)
		share := (float64(i) + 0.5) / float64(f.Count)
		took, err := s.during(ctx, f, time.Duration(share*float64(usual)*float64(time.Second)))
		if err != nil {
			return "", err
		}
		struck = append(struck, took)
		if err := s.mend(ctx, f); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%v, in turn %.2f; with no fault %v", sample.Summarize(slices.Clone(struck)), struck, sample.Summarize(calm)), nil
}

// during times a publish, and strikes so long after its start.
func (s strike) during(ctx context.Context, f *farm, after time.Duration) (sample.Seconds, error) {
	archive, files := f.archive(routineFile, fmt.Sprintf("farm/builder-0/%d.pkg", f.serial.Add(1)))
	var striking errgroup.Group
	for _, site := range s.sites {
		striking.Go(func() error {
			delay.For(ctx, after)
			return s.hit(f.nodes[site])
		})
	}
	took, err := f.run(ctx, "builder-0", files, archive, "--tar", "-")
	return took, errors.Join(err, striking.Wait())
}

func (s strike) hit(victim node) error {
	if s.freeze {
		victim.Pause()
		return nil
	}
	victim.Kill()
	if s.restart {
		return victim.Start()
	}
	return nil
}

// mend returns once the origin is whole. A frozen node is restarted, since
// one that merely went on would have the others expect more such pauses.
func (s strike) mend(ctx context.Context, f *farm) error {
	for _, site := range s.sites {
		if s.freeze {
			f.nodes[site].Kill()
		}
	}
	if err := f.cluster.StartOrigins(); err != nil {
		return err
	}
	return f.settle(ctx)
}

// restAtHome returns once the leader has been at home for a rest. The lead may move by itself after a strike.
func (f *farm) restAtHome(ctx context.Context) error {
	for {
		if err := f.bringLeaderHome(ctx, f.SideBySide); err != nil {
			return err
		}
		delay.For(ctx, rest)
		if leader, err := f.cluster.Leader(ctx); err != nil || leader == f.nodes[home].Server {
			if f.Afar {
				f.sites.Move(f.publishers, far)
			}
			return err
		}
	}
}
