package schedule

import (
	"testing"
	"time"
)

// crawl plays a link that carries 2,500 bytes a second, all for the oldest request.
func (b *bench) crawl(d time.Duration) (all Plan) {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(200 * ms)
		if r := b.requests[0]; r.owed() > 500 {
			b.bring(r, 500)
		} else {
			b.answer(r)
		}
		plan := b.Next(b.now)
		b.end(Cancelled, plan.Cancel...)
		all.Start, all.Cancel = append(all.Start, plan.Start...), append(all.Cancel, plan.Cancel...)
	}
	return all
}

func crawlingReader(t *testing.T) *bench {
	b := newBench(t, func(o *Options) { o.Eager = true })
	b.origin(near)
	b.want(40, 30_000)
	b.next()
	b.crawl(queueSample + time.Second)
	return b
}

func TestBehindALongQueueAReaderMakesOneRequestAtATime(t *testing.T) {
	b := crawlingReader(t)
	for range 60 {
		plan := b.crawl(time.Second)
		b.expect(len(b.requests) == 1 && len(plan.Cancel) == 0, "it has %d requests, and gave %d up", len(b.requests), len(plan.Cancel))
	}
}

func TestSingleFileEndsOnceARequestIsQuick(t *testing.T) {
	b := crawlingReader(t)
	b.answer(b.requests[0])
	b.answer(b.next()...)
	b.expect(len(b.next()) > 1, "it still makes one request at a time")
}

func TestASourceThatDripsCannotKeepAReaderInSingleFile(t *testing.T) {
	b := crawlingReader(t)
	b.expect(b.singleFile.on, "it has not begun")
	dripping := b.requests[0]
	for range 2 * queuedSample / time.Second {
		b.now = b.now.Add(time.Second)
		b.bring(dripping, 1)
		b.Next(b.now)
	}
	b.expect(!b.singleFile.on, "it has not ended")
}
