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
	// Of all the Mirrors, so many are running and hold it, and so many have no room for it.
	Mirrors int `json:"mirrors"`
	Holding int `json:"holding"`
	NoRoom  int `json:"no_room,omitempty"`
	// Done is the share of its bytes that the running mirrors have.
	Done float64 `json:"done"`
	// MostIn and AllIn are when nine in ten and all of the running mirrors with room should hold it. Zero is now, or unknown.
	MostIn time.Duration `json:"most_in,omitempty"`
	AllIn  time.Duration `json:"all_in,omitempty"`
}

// WithStages returns the view with the progress of some stages.
func (v View) WithStages(spreading []checkpoint.Stage) View {
	for _, stage := range spreading {
		v.Stages = append(v.Stages, v.summarize(stage))
	}
	return v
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
	for _, m := range v.Mirrors {
		switch p := m.Stages[stage.Name]; {
		case !m.Alive:
		case p.Held >= stage.Revision:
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
