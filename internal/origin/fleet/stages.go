package fleet

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
)

// StageProgress is what a mirror claims of a stage that is spreading.
type StageProgress struct {
	// Held is the last revision that it has had whole.
	Held uint64 `json:"held,omitempty"`
	// Unprepared says that it had that revision without its landing's manifests.
	Unprepared bool `json:"unprepared,omitempty"`
	// Stamp is otherwise the [checkpoint.Stage.Stamp] of those that it had. Release 0.7.0 says neither.
	Stamp int64 `json:"stamp,omitempty"`
	// Left is how many bytes it lacks of a later one, and Rate how fast they come.
	Left   uint64     `json:"left,omitempty"`
	Rate   units.Rate `json:"rate,omitempty"`
	NoRoom bool       `json:"no_room,omitempty"`
}

// boundedStages is [Report.bounded] for the stages.
func boundedStages(reported map[string]StageProgress) map[string]StageProgress {
	const longestName = 64
	if len(reported) == 0 || len(reported) > checkpoint.MaxStages {
		return nil
	}
	bounded := map[string]StageProgress{}
	for name, p := range reported {
		if len(name) <= longestName {
			p.Left, p.Rate = min(p.Left, maxLeft), min(p.Rate, maxRate)
			bounded[name] = p
		}
	}
	return bounded
}

// A StageView is how far a stage has spread.
type StageView struct {
	checkpoint.Stage
	// Preparing is how long the origin has been doing the work of its landing ahead, or zero if it isn't.
	Preparing time.Duration `json:"preparing,omitempty"`
	// Of all the Mirrors, so many are running and hold it, and so many have no room for it.
	Mirrors int `json:"mirrors"`
	Holding int `json:"holding"`
	NoRoom  int `json:"no_room,omitempty"`
	// Behind are the running mirrors that don't hold it, and BehindShare their part of the capacity that readers are offered.
	Behind      int     `json:"behind"`
	BehindShare float64 `json:"behind_share"`
	// Done is the share of its bytes that the running mirrors have.
	Done float64 `json:"done"`
	// MostIn and AllIn are when nine in ten and all of the running mirrors with room should hold it. Zero is now, or unknown.
	MostIn time.Duration `json:"most_in,omitempty"`
	AllIn  time.Duration `json:"all_in,omitempty"`
}

// WithStages returns the view with the progress of some stages, and their [StageView.Preparing] by name.
func (v View) WithStages(spreading []checkpoint.Stage, preparing map[string]time.Duration) View {
	for _, stage := range spreading {
		sum := v.summarize(stage)
		sum.Preparing = preparing[stage.Name]
		v.Stages = append(v.Stages, sum)
	}
	return v
}

// Holds reports whether the mirror has all that is spreading of a stage.
func (p StageProgress) Holds(stage checkpoint.Stage) bool {
	hasLanding := !p.Unprepared && (p.Stamp == 0 || p.Stamp == stage.Stamp)
	return p.Held >= stage.Revision && (!stage.Prepared || hasLanding)
}

// WidelyHeld returns the last revision of a stage that at least half of the listed mirrors hold, or 0.
func (v View) WidelyHeld(stage string) uint64 {
	var held []uint64
	for _, m := range v.Mirrors {
		if m.Alive && m.Listed {
			held = append(held, m.Stages[stage].Held)
		}
	}
	if len(held) == 0 {
		return 0
	}
	slices.Sort(held)
	return held[len(held)/2]
}

// Stage returns the view of a stage, if it is spreading.
func (v View) Stage(name string) (StageView, bool) {
	i := slices.IndexFunc(v.Stages, func(s StageView) bool { return s.Name == name })
	if i < 0 {
		return StageView{}, false
	}
	return v.Stages[i], true
}

// unknownWait stands for a year or more, and for a mirror to which nothing is coming.
const unknownWait = 365 * 24 * time.Hour

func (v View) summarize(stage checkpoint.Stage) StageView {
	sum := StageView{Stage: stage, Mirrors: len(v.Mirrors) + v.Unheard}
	var waits []time.Duration
	var capacity, capacityBehind units.Rate
	for _, m := range v.Mirrors {
		capacity += m.Weight
		if m.Alive && !m.Stages[stage.Name].Holds(stage) {
			sum.Behind++
			capacityBehind += m.Weight
		}
		switch p := m.Stages[stage.Name]; {
		case !m.Alive:
		case p.Holds(stage):
			sum.Holding++
			sum.Done++
			waits = append(waits, 0)
		case p.NoRoom:
			sum.NoRoom++
		case p.Left == 0 && p.Rate == 0: // it has yet to begin
			waits = append(waits, unknownWait)
		default:
			sum.Done += 1 - float64(p.Left)/float64(max(stage.Size, p.Left, 1))
			seconds := min(math.Ceil(float64(p.Left+1)/float64(p.Rate)), unknownWait.Seconds())
			waits = append(waits, time.Duration(seconds)*time.Second)
		}
	}
	sum.BehindShare = float64(capacityBehind) / float64(max(capacity, 1))
	if len(waits) == 0 {
		return sum
	}
	slices.Sort(waits)
	sum.Done /= float64(len(waits) + sum.NoRoom)
	sum.MostIn = waits[(9*len(waits)-1)/10] % unknownWait
	sum.AllIn = waits[len(waits)-1] % unknownWait
	return sum
}

// String says how far the stage has got, and when it will be done.
func (s StageView) String() string {
	text := fmt.Sprintf("on %d of %d mirrors", s.Holding, s.Mirrors)
	if s.Mirrors > 0 && s.Done < 1 {
		text += fmt.Sprintf(", %d%% fetched", int(100*s.Done))
	}
	if s.MostIn > 0 && s.MostIn != s.AllIn {
		text += fmt.Sprint(", nine in ten done in about ", s.MostIn)
	}
	if s.AllIn > 0 {
		text += fmt.Sprint(", all done in about ", s.AllIn)
	}
	if s.NoRoom > 0 {
		text += fmt.Sprintf("; no room on %d", s.NoRoom)
	}
	return text
}

// Advice says what would happen if the stage landed now.
func (s StageView) Advice() string {
	var text string
	switch {
	case s.Behind > 0:
		text = fmt.Sprintf("landing it now would leave %d of the %d running mirrors behind, with %.0f%% of the readers' capacity, %s",
			s.Behind, s.Behind+s.Holding, math.Ceil(100*s.BehindShare), s.howLongBehind())
	case s.Preparing == 0:
		return "landing it now would leave no running mirror behind"
	}
	if s.Preparing > 0 && text != "" {
		text += "; "
	}
	if s.Preparing > 0 {
		text += "the origin is still preparing its landing, which would be slower until then"
	}
	return text
}

func (s StageView) howLongBehind() string {
	switch {
	case s.NoRoom == s.Behind:
		return "until they have room"
	case s.AllIn == 0:
		return "for a time that isn't known yet"
	case s.NoRoom > 0:
		return fmt.Sprintf("for up to %v, or until they have room", s.AllIn)
	default:
		return fmt.Sprint("for up to ", s.AllIn)
	}
}
