// Deltas compares ways to send a change to someone who holds an earlier version.
// Its arguments are Debian's uncompressed Packages files for main and for security.
package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

var ctx = context.Background()

const (
	idSize     = 32
	headerSize = 37 // of a record
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// part is one kind of object in a change: those that it adds, and those that it drops.
type part struct{ added, dropped []object.Object }

// only returns the nodes, index chunks and small text files that one tree has and another lacks.
func (h *history) only(tree, other object.ID) (kinds [3][]object.Object) {
	shared := map[object.ID]bool{}
	for id, err := range manifest.NewNodes(ctx, h.nodes, tree, other) {
		for ref := range must(h.nodes.Load(ctx, must(id, err))).Refs() {
			shared[ref.ID] = true
		}
	}
	for id, err := range manifest.NewNodes(ctx, h.nodes, other, tree) {
		kinds[0] = append(kinds[0], h.objects[must(id, err)])
		node := must(h.nodes.Load(ctx, id))
		for ref := range node.Refs() {
			switch o := h.objects[ref.ID]; {
			case ref.Node || shared[ref.ID] || o.Codec != object.Zstd:
			case node.ChunkList:
				kinds[1] = append(kinds[1], o)
			default:
				kinds[2] = append(kinds[2], o)
			}
		}
	}
	return kinds
}

// cost is the bytes that a design moves both ways, and the time at each end.
type cost struct {
	bytes         int
	send, receive time.Duration
}

// whole is 0.1.0: each object as it is stored.
func whole(p part) (c cost) {
	for _, o := range p.added {
		c.bytes += headerSize + len(o.Data)
		c.receive += timed(func() { must(o.Record.Verify()) })
	}
	return c
}

// joint sends one frame, whose dictionary is everything dropped.
func joint(level zstd.EncoderLevel) func(part) cost {
	return func(p part) cost { return viaZstd(level, p.added, p.dropped) }
}

func viaZstd(level zstd.EncoderLevel, objects, bases []object.Object) (c cost) {
	var frame []byte
	c.send = timed(func() {
		encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(4<<20), zstd.WithEncoderDictRaw(0, read(bases))))
		frame = encoder.EncodeAll(read(objects), nil)
	})
	want := read(objects)
	c.receive = timed(func() {
		decoder := must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(0, read(bases))))
		if !bytes.Equal(must(decoder.DecodeAll(frame, make([]byte, 0, len(want)))), want) {
			panic("wrong bytes")
		}
		keep(objects)
	})
	c.bytes = len(frame) + idSize*len(bases) + 2*len(objects)
	return c
}

// paired sends each object against one base. It is given the best base for nothing.
func paired(delta func(o, base object.Object) cost) func(part) cost {
	return func(p part) (c cost) {
		for _, o := range p.added {
			one := whole(part{added: []object.Object{o}})
			if len(p.dropped) > 0 {
				base := slices.MaxFunc(p.dropped, func(a, b object.Object) int { return common(o, a) - common(o, b) })
				if d := delta(o, base); d.bytes+headerSize < one.bytes {
					one, one.bytes = d, d.bytes+headerSize
				}
			}
			c = cost{c.bytes + one.bytes, c.send + one.send, c.receive + one.receive}
		}
		return c
	}
}

func zstdDelta(o, base object.Object) cost {
	return viaZstd(zstd.SpeedDefault, []object.Object{o}, []object.Object{base})
}

// splice keeps the base's head and tail, and sends what lies between.
func splice(o, base object.Object) (c cost) {
	var middle object.Object
	c.send = timed(func() {
		read([]object.Object{o, base})
		head, tail := ends(o.Plain, base.Plain)
		middle = object.New(o.Plain[head : o.Size-tail]).Compress()
	})
	c.receive = timed(func() { read([]object.Object{base, middle}); keep([]object.Object{o}) })
	c.bytes = idSize + 6 + len(middle.Data)
	return c
}

func ends(a, b []byte) (head, tail int) {
	n := min(len(a), len(b))
	for head < n && a[head] == b[head] {
		head++
	}
	for head+tail < n && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

// common counts the samples of o that base has too.
func common(o, base object.Object) (n int) {
	for i := 0; i+16 <= o.Size; i += max(16, o.Size/16) {
		if bytes.Contains(base.Plain, o.Plain[i:i+16]) {
			n += 1 << 20
		}
	}
	head, tail := ends(o.Plain, base.Plain)
	return n + head + tail
}

// read does the work of taking objects from a store.
func read(objects []object.Object) (plain []byte) {
	for _, o := range objects {
		plain = append(plain, must(o.Record.Verify()).Plain...)
	}
	return plain
}

// keep does the work of making plain bytes fit for a store.
func keep(objects []object.Object) {
	for _, o := range objects {
		object.New(o.Plain).Compress()
	}
}

func timed(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}

var designs = []struct {
	name string
	run  func(part) cost
}{
	{"whole", whole},
	{"one frame, fastest", joint(zstd.SpeedFastest)},
	{"one frame", joint(zstd.SpeedDefault)},
	{"one frame, better", joint(zstd.SpeedBetterCompression)},
	{"a frame each", paired(zstdDelta)},
	{"a splice each", paired(splice)},
}

// report prints the mean cost of moving forward by so many versions.
func (h *history) report(title string, step int) {
	var parts [3][]part
	for i := 0; i+step < len(h.trees); i += step {
		added, dropped := h.only(h.trees[i+step], h.trees[i]), h.only(h.trees[i], h.trees[i+step])
		for kind := range parts {
			parts[kind] = append(parts[kind], part{added[kind], dropped[kind]})
		}
	}
	for kind, name := range []string{"nodes", "index chunks", "small text files"} {
		n, objects, largest := len(parts[kind]), 0, 0
		for _, p := range parts[kind] {
			objects, largest = objects+len(p.added), max(largest, len(read(p.added)))
		}
		if objects == 0 {
			continue
		}
		fmt.Printf("%s: %.1f %s, at most %d kB plain\n", title, float64(objects)/float64(n), name, largest/1000)
		for _, design := range designs {
			var sum cost
			for _, p := range parts[kind] {
				c := design.run(p)
				sum = cost{sum.bytes + c.bytes, sum.send + c.send, sum.receive + c.receive}
			}
			fmt.Printf("  %-20s %8.1f kB  send %7.2f ms  receive %6.2f ms\n", design.name,
				float64(sum.bytes)/1e3/float64(n), sum.send.Seconds()*1e3/float64(n), sum.receive.Seconds()*1e3/float64(n))
		}
	}
}

func main() {
	for _, w := range []struct {
		name string
		*history
	}{{"stand-in", standIn(40)}, {"Debian", debian(os.Args[1], os.Args[2], 40, 3)}} {
		w.report(w.name+", one change", 1)
		w.report(w.name+", 40 behind", 40)
	}
}
