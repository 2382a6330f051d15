package fleetsim

import (
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// push sends a distant holder its share of the first of a version's new objects, unasked.
func (m *mirror) push(objects []schedule.Item) {
	count := m.scheduler.FeedConnections()
	m.scheduler.ExpectPushes(count > 0)
	m.streams = nil // a mirror renews those that have lost a packet, and the rest are as good as new
	nodes := m.answeringNodes()
	for i := range count {
		m.streams = append(m.streams, m.connect(nodes[i%len(nodes)], &m.host))
		m.connections--
	}
	if count == 0 || m.gone() {
		return
	}
	pushed := 0
	for bytes := 0; pushed < len(objects) && bytes+objects[pushed].Size <= schedule.MaxPush; pushed++ {
		bytes += objects[pushed].Size
	}
	for i, hand := range m.plan.Deal(objects[:pushed], count) {
		stream := m.streams[i]
		read, unread := 0, hand
		arrived := func(bytes int) {
			for read += bytes; len(unread) > 0 && read >= m.sizeOf(unread[0]); unread = unread[1:] {
				read -= m.sizeOf(unread[0])
				m.takePushed(stream.from, unread[0])
			}
		}
		for _, part := range hand {
			m.after(part.After, func() { stream.write(m.sizeOf(part), arrived) })
		}
	}
}

func (f *Fleet) sizeOf(part fleet.Dealt) int {
	start, end := object.PartBounds(f.objects[indexOf(part.ID)].Size, part.Span.From, part.Span.Of)
	return end - start
}

func (m *mirror) takePushed(node *host, part fleet.Dealt) {
	m.scheduler.Pushed(m.scheduler.Source(node.url), m.sizeOf(part), m.now())
	if unasked := m.scheduler.Unasked(m.scheduler.Source(node.url), part.ID, part.Span); unasked != nil {
		r := &request{Request: unasked, mirror: m}
		r.take(piece{want: unasked.Wants[0], part: part.Span.From, size: m.sizeOf(part)})
	}
}
