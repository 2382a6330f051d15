package plan_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// tagged returns a copy with one more tag or, for version 0, one deleted.
func (o origin) tagged(name string, version uint64) origin {
	o = o.clone()
	o.do(state.Command{Tag: &control.Tagging{Name: name, Version: version, Delete: version == 0}})
	return o
}

func TestWhichTagsAreKept(t *testing.T) {
	two := newOrigin(true).publish().publish().tagged("x", 1)
	none := two.empty()
	four := two.clone().publish().tagged("y", 3).publish()
	fork := two.clone().publish().tagged("y", 2).tagged("z", 3)
	rotated := two.clone().rotate()
	unanswered := func(s *scene) { s.Keys.Remembered.Unconfirmed = rotated.Chain().Note(2) }
	retired := func() *scene { return onBackup(none).withMirror(two, 1, 2).withListsOf(rotated) }
	rows{
		"the log":                       {onOwnDisks(four), "x=1 y=3 lost []"},
		"after a rotation":              {onOwnDisks(four.clone().rotate()).withMirror(two), "x=1 y=3 lost []"},
		"a backup":                      {onBackup(none).withBackup(four), "x=1 y=3 lost []"},
		"a mirror that keeps tags":      {onBackup(none).withMirror(four, 1, 3, 4), "x=1 y=3 lost []"},
		"one that doesn't":              {onBackup(two).withMirror(four, 4), "asks [{--without tagged-versions}]"},
		"and they are given up":         {onBackup(two).withMirror(four, 4).with("--without", plan.TaggedVersions), "x=1 -y lost [y]"},
		"a deletion after a backup":     {onBackup(two).withMirror(two.tagged("x", 0), 2), "-x lost []"},
		"a stale mirror":                {onOwnDisks(two.tagged("x", 0)).withMirror(two, 2), "-x lost []"},
		"a limit":                       {onOwnDisks(four).with("--up-to", "2"), "x=1 -y lost [y]"},
		"a fork":                        {onOwnDisks(four).withMirror(fork, 3), "asks [{--without tagged-versions}]"},
		"whose tags are given up":       {onOwnDisks(four).withMirror(fork, 3).with("--without", plan.TaggedVersions), "x=1 -y -z lost [y z]"},
		"one name, two versions":        {onBackup(two.tagged("y", 1)).withMirror(two.tagged("y", 2), 2), "asks [{--without tagged-versions}]"},
		"which is given up":             {onBackup(two.tagged("y", 1)).withMirror(two.tagged("y", 2), 2).with("--without", plan.TaggedVersions), "x=1 -y lost [y]"},
		"a backup, a second time":       {onBackup(none).withBackup(four).after(onBackup(none).withBackup(four).recovered(t)), "x=1 y=3 lost []"},
		"a rotation with no answer":     {onBackup(none).withMirror(two, 1, 2).edit(unanswered), "x=1 lost []"},
		"only a retired key's":          {retired(), doubts},
		"which is trusted":              {retired().with("--trust-checkpoints"), "x=1 lost []"},
		"or is not":                     {retired().with("--without", plan.DoubtedCheckpoints), "-x lost [x]"},
		"a deletion that the log lacks": {onOwnDisks(two).withMirror(two.tagged("x", 0), 2), doubts},
		"and that is trusted":           {onOwnDisks(two).withMirror(two.tagged("x", 0), 2).with("--trust-checkpoints"), "-x lost []"},
		"a thief's":                     {onOwnDisks(two).withMirror(two.tagged("x", 0).tagged("y", 2), 2).with("--stolen"), "x=1 -y x is disputed lost [y]"},
	}.check(t, func(p plan.Plan, recovered origin) (text string) {
		for range 3 {
			recovered.expire()
		}
		for _, tag := range recovered.Checkpoint().Tags() {
			again := state.Command{By: admin, Tag: &control.Tagging{Name: tag.Name, Version: recovered.Head().Version}}
			root, retained := recovered.Root(tag.Number)
			switch {
			case recovered.Apply(again).Err == nil:
				text += tag.Name + " was reused "
			case tag.Deleted:
				text += "-" + tag.Name + " "
			case retained && root.ID() == tag.Root:
				text += fmt.Sprint(tag.Name, "=", tag.Number, " ")
			}
		}
		for _, name := range p.DisputedTags {
			text += name + " is disputed "
		}
		lost := []string{}
		for _, tag := range p.LostTags {
			lost = append(lost, tag.Name)
		}
		return fmt.Sprint(text, "lost ", lost)
	})
}
