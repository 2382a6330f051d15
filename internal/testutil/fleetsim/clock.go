package fleetsim

import (
	"container/heap"
	"time"
)

// clock runs events in the order of their times, and then of their making.
type clock struct {
	elapsed time.Duration
	events  events
	made    uint64
}

type event struct {
	at     time.Duration
	number uint64
	do     func()
}

// epoch is the date at which every simulation begins.
var epoch = time.Unix(1e9, 0)

func (c *clock) now() time.Time { return epoch.Add(c.elapsed) }

func (c *clock) after(d time.Duration, do func()) {
	c.made++
	heap.Push(&c.events, &event{at: c.elapsed + d, number: c.made, do: do})
}

// every runs do now, and then once a period.
func (c *clock) every(period time.Duration, do func()) {
	do()
	c.after(period, func() { c.every(period, do) })
}

// run lets that much time pass.
func (c *clock) run(d time.Duration) {
	end := c.elapsed + d
	for len(c.events) > 0 && c.events[0].at <= end {
		next := heap.Pop(&c.events).(*event)
		c.elapsed = next.at
		next.do()
	}
	c.elapsed = end
}

// events is a heap.Interface.
type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	if e[i].at != e[j].at {
		return e[i].at < e[j].at
	}
	return e[i].number < e[j].number
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
