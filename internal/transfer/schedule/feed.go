package schedule

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// A holder's feed is its connections to a distant origin, each of which carries little.
const (
	// A cell's holders have cellFeed between them, and none more than MostFeed.
	cellFeed = 600
	// MostFeed bounds [Scheduler.FeedConnections].
	MostFeed = 192
	// MaxPush is how much of a version is pushed. The rest is asked for meanwhile.
	MaxPush = 16 << 20
	// PushRate, in bytes a second, is how fast a version is pushed to one cell. Three cells then fit in
	// the origin's link, where all of their streams at once would overrun its queue.
	PushRate = 40e6
	// A holder has a feed from feedFrom away. One under fullFeedFrom away needs only part of one.
	feedFrom, fullFeedFrom = 15 * time.Millisecond, 75 * time.Millisecond
	// siteGap is the least by which a node in another region is further away than one in the mirror's own.
	siteGap = 25 * time.Millisecond
	// frozenTime is how long a node that has frozen is left alone, unless it shows life.
	frozenTime = 20 * time.Second
	// pushHeadStart is how long a holder that has heard of a version waits for the first pushed part.
	pushHeadStart = 60 * time.Millisecond
)

// PartsOf is how many parts an object of that size is cut into.
func PartsOf(size int) int { return ceilDiv(size, partSize) }

// originDistance is the round trip to the nearest of the origin's nodes that work, or of all if
// none does. It is zero if none has been seen.
func (s *Scheduler) originDistance() time.Duration {
	var working, all time.Duration
	for _, node := range s.sources {
		if node.Role != LastResort || node.nearest == 0 {
			continue
		}
		all = min(cmp.Or(all, node.nearest), node.nearest)
		if node.failures == 0 {
			working = min(cmp.Or(working, node.nearest), node.nearest)
		}
	}
	return cmp.Or(working, all)
}

// MuchFurther reports whether an origin node at one distance is in another region than one at a lesser.
func MuchFurther(distance, least time.Duration) bool { return distance > least*3/2+siteGap }

// Remote reports whether a source is an origin node that is much further away than another. A holder
// leaves it to its own region while the nearer one works.
func (s *Scheduler) Remote(node *Source) bool {
	return node.Role == LastResort && MuchFurther(node.nearest, s.originDistance())
}

// FeedConnections is how many connections a holder on a fast link needs to the origin's nodes
// together. It is 0 if one of them is near.
func (s *Scheduler) FeedConnections() int {
	distance := s.originDistance()
	if !s.routes.Direct || distance < feedFrom {
		return 0
	}
	return min(int(s.routes.Share*cellFeed*min(distance.Seconds()/fullFeedFrom.Seconds(), 1)), MostFeed)
}

// widenFeed lets a distant holder use all those connections from the start, as far as its window allows.
func (s *Scheduler) widenFeed(now time.Time) {
	connections := s.FeedConnections()
	if connections == 0 {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(s.sources), func(source *Source) bool { return source.Role != LastResort || s.Remote(source) })
	for _, node := range nodes {
		node.feed = connections / len(nodes)
		node.limit = min(max(node.feed, firstLimit), node.mostRequests(now))
	}
}

// shareRequestSize is the size of a holder's request to the origin, given that of a reader's.
//
// A small share is spread over all connections to a distant origin: a whole region waits for it,
// and a request of one part takes one round trip where a larger one takes two. In the middle of a
// long transfer only the cost of requests matters, and they are long.
func (s *Scheduler) shareRequestSize(origin *Source, usual int, choice *choice) (size int, long bool) {
	if !origin.distant() {
		return usual, false
	}
	connections := bits.OnesCount64(choice.lastResorts&^choice.remote) * origin.limit
	if size := min(2*int(s.transfer.origin.bytes), s.originOwes/2) / connections; size > usual {
		return min(size, object.MaxSize), true
	}
	return min(usual, max(PartsOf(s.originOwes/connections), 1)*partSize), false
}

// nodeFrozen reports whether an origin node has said nothing since a request was made, for longer
// than a busy one would. A whole region may be waiting, so that takes no account of what else is owed.
func (s *Scheduler) nodeFrozen(r *Request, now time.Time) bool {
	node := r.Source
	silent := node.lastByte.Before(r.created) && node.lastReply.Before(r.created)
	others := func(other *Source) bool { return other.Role == LastResort && other.lastReply.After(r.created) }
	return r.Job.spreading() && silent && now.Sub(r.created) > 2*node.assumedRoundTrip()+2*slack && slices.ContainsFunc(s.sources, others)
}

// push is what a holder knows of the parts that the origin sends unasked.
type push struct {
	expected bool
	version  uint64    // the last that had its head start
	wanted   int       // bytes of it so far
	began    time.Time // when that was first wanted
	until    time.Time // the origin isn't asked for what may be on its way
}

// ExpectPushes says whether the origin will send the receiver's share of each version unasked.
func (s *Scheduler) ExpectPushes(expected bool) { s.push.expected = expected }

// awaitPush gives the push of a new job's version a head start.
func (s *Scheduler) awaitPush(job *Job, now time.Time) {
	if s.push.expected && job.Version > s.push.version {
		s.push.version, s.push.wanted, s.push.began = job.Version, 0, now
		s.push.until = later(s.push.until, now.Add(pushHeadStart))
	}
	job.pushed = job.Version > 0 && !job.leads && s.push.wanted < MaxPush
	if job.pushed {
		s.push.wanted += job.bytes()
	}
}

// muteNodes returns the origin's nodes that have pushed nothing of the version under way, if another has.
func (s *Scheduler) muteNodes() (mute sourceSet) {
	var pushing bool
	for _, node := range s.sources {
		switch {
		case node.Role != LastResort:
		case node.lastPush.After(s.push.began.Add(-time.Second)):
			pushing = true
		case node.lastReply.Before(s.push.began):
			mute |= node.bit
		}
	}
	if !pushing || s.push.wanted >= MaxPush {
		return 0
	}
	return mute
}

// mayBePushed reports whether an object should be left to the push for now.
func (s *Scheduler) mayBePushed(w *Want, c *choice) bool {
	if ownShare := w.held && len(w.planned) == 0; !ownShare || !w.job.pushed || !c.now.Before(s.push.until) {
		return false
	}
	// What has yet to come by the end of the push has lost a packet, unless it was dealt to a node that is down.
	turns := s.routes.Share * float64(s.push.wanted) / float64(partSize*max(s.FeedConnections(), 1))
	length := pushHeadStart + timeFor(s.push.wanted, PushRate) + scale(s.originDistance(), turns/2)
	return (w.got != 0 && c.mute == 0) || c.now.Sub(s.push.began) < length
}

// Pushed counts the bytes of a part that came unasked. Those that lost a packet follow within a
// round trip or two, so only after such a silence is the rest asked for.
func (s *Scheduler) Pushed(node *Source, bytes int, now time.Time) {
	node.lastPush, node.frozen = now, false
	s.push.until = now.Add(3*s.originDistance()/2 + slack)
	if len(s.jobs) > 0 {
		s.transfer.origin.bytes += float64(bytes)
		s.transfer.search.planned.bytes += float64(bytes)
		s.window.received(bytes, now)
	}
}

// Unasked returns a request that stands for one pushed part, to be given to [Scheduler.GotPart]
// and never ended. It returns nil if no version wants the object in so many parts.
func (s *Scheduler) Unasked(from *Source, id object.ID, span object.Span) *Request {
	for _, job := range s.jobs {
		if job.Version == 0 {
			continue
		}
		if i := slices.IndexFunc(job.wants, func(w *Want) bool { return w.ID == id && w.Parts == span.Of }); i >= 0 {
			return &Request{Source: from, Job: job, Wants: job.wants[i : i+1], From: span.From, To: span.To}
		}
	}
	return nil
}
