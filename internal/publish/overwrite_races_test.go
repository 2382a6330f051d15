package publish

import (
	"errors"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

// beforeSecondRequest lets another publish land after --overwrite has compared its set with the head.
func beforeSecondRequest(overtake func()) option {
	return func(p *Publisher) { p.Origin = &overtaken{Origin: p.Origin, overtake: overtake} }
}

func TestNoWayInOverwritesWhatIsGuardedJustBeforeItsRequest(t *testing.T) {
	t.Parallel()
	for guarded, race := range map[string]struct {
		mine   string
		theirs func(*user)
		want   error
	}{
		"an excluded file": {"d", func(u *user) { u.write("d/db.keep", "") }, fail.ErrConflict},
		"a symlink":        {"d/new", func(u *user) { check(u.t, os.Symlink("v2", u.at("d"))) }, fail.ErrUsage},
	} {
		for way, publish := range map[string]func(*user, ...option) error{
			"a tar": func(u *user, o ...option) error {
				_, err := u.tar(makeTar(u.t, ".slipwayignore=*.keep", race.mine+"="), o...)
				return err
			},
			"a folder over a base": func(u *user, o ...option) error {
				_, err := u.run(o, func(p *Publisher) error {
					p.Request.Base = 1
					return p.Overlay(u.t.Context(), u.dir, nil)
				})
				return err
			},
			"a tree with no record": func(u *user, o ...option) error {
				_, err := u.publish(nil, o...)
				return err
			},
		} {
			t.Run(way+" meets "+guarded, func(t *testing.T) {
				u := newRig(t).user(t)
				other := u.user(t)
				other.mustTar("v2/pkg=")
				race.theirs(other)
				u.write(".slipwayignore", "*.keep")
				u.write(race.mine, "")
				err := publish(u, ignoring, overwriting, preceded(func() { other.mustPublish() }))
				if !errors.Is(err, race.want) || u.head()[".slipwayignore"] != "" {
					t.Errorf("got %v, and the head holds %q", err, u.head())
				}
			})
		}
	}
}

func TestAnOverwriteNoticesALateDeletionFromItsSet(t *testing.T) {
	t.Parallel()
	for name, overwrite := range map[string]func(*user, ...option) error{
		"a working copy": func(u *user, o ...option) error {
			u.write("index", "a, again")
			_, err := u.publish(nil, o...)
			return err
		},
		"a revert": func(u *user, o ...option) error {
			_, err := u.revert(2, o...)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).user(t)
			other := u.user(t)
			other.mustTar("index=a", "a=", "b=")
			check(t, u.checkout(steady()))
			other.mustTar("index=2")
			other.mustTar("index=3")
			u.wantConflict(overwrite(u, overwriting, beforeSecondRequest(func() {
				_, err := other.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"a"} })
				check(t, err)
			})))
		})
	}
}
