package patch

import "github.com/harborline/slipway/internal/format/object"

// A Forecast says what a patch will rebuild, if the tree that it leads to becomes the next version.
type Forecast struct {
	From, To object.ID
	// Files and AllListed are what its note will say. With no patch to come, all of no files are listed.
	Files     []object.ID
	AllListed bool
}

// Forecasts has one for each patch as it is planned. While one waits to be taken, others are dropped.
func (m *Maker) Forecasts() <-chan Forecast { return m.forecasts }

func (m *Maker) forecast(j *job) {
	f := Forecast{From: j.from, To: j.to, AllListed: true}
	if len(j.plan.pairs) > 0 {
		f.Files, f.AllListed = j.plan.files, j.plan.allListed
	}
	select {
	case m.forecasts <- f:
	default:
	}
}
