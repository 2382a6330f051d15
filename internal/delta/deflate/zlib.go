package deflate

import (
	"encoding/binary"
	"slices"
)

// Many Huffman codes are equally short. This file makes the choices that zlib,
// pigz and GNU gzip make among them, so that a patch needn't carry their blocks'
// headers. It is part of the patch format: no tie may ever be broken otherwise.

// zlibLengths returns the codes that zlib would choose for a block's tokens.
func zlibLengths(tokens []byte) (c codeLengths) {
	var literals [literalSymbols]int
	var distances [distanceSymbols]int
	literals[endOfBlock] = 1
	for i := 0; i < len(tokens); {
		if tokens[i] != escape {
			literals[tokens[i]]++
			i++
			continue
		}
		if i+escapedSize > len(tokens) {
			break
		}
		if token := binary.LittleEndian.Uint32(tokens[i:]); token == escapedEscape {
			literals[escape]++
		} else {
			length, distance := splitMatch(token)
			literals[firstLength+int(lengthSymbol[length])]++
			distances[distanceSymbol[distance]]++
		}
		i += escapedSize
	}
	chooseLengths(c.literals[:], literals[:], maxCodeBits)
	chooseLengths(c.distances[:], distances[:], maxCodeBits)
	return c
}

// A subtree is a leaf or an inner node of a Huffman tree.
type subtree struct {
	weight, height int
	symbol         int // of a leaf, or -1
	parent         *subtree
	depth          int
}

// chooseLengths sets the length of each symbol's code from how often it occurs.
func chooseLengths(lengths []uint8, counts []int, maxBits int) {
	nodes := make([]subtree, 0, 2*len(counts))
	var heap subtreeHeap
	add := func(s subtree) *subtree {
		nodes = append(nodes, s)
		return &nodes[len(nodes)-1]
	}
	highest := -1
	for symbol, count := range counts {
		if count > 0 {
			heap = append(heap, add(subtree{weight: count, symbol: symbol}))
			highest = symbol
		}
	}
	for len(heap) < 2 { // some decoders need two codes
		symbol := 0
		if highest < 2 {
			highest++
			symbol = highest
		}
		heap = append(heap, add(subtree{weight: 1, symbol: symbol}))
	}
	for i := len(heap)/2 - 1; i >= 0; i-- {
		heap.sink(i)
	}

	lightestFirst := make([]*subtree, 0, cap(nodes)) // all but the root
	for len(heap) > 1 {
		first := heap[0]
		heap[0] = heap[len(heap)-1]
		heap = heap[:len(heap)-1]
		heap.sink(0)
		second := heap[0]
		heap[0] = add(subtree{weight: first.weight + second.weight, height: max(first.height, second.height) + 1, symbol: -1})
		first.parent = heap[0]
		second.parent = heap[0]
		heap.sink(0)
		lightestFirst = append(lightestFirst, first, second)
	}

	var leavesAt [maxCodeBits + 1]int
	tooDeep := 0
	for _, node := range slices.Backward(lightestFirst) {
		node.depth = min(node.parent.depth+1, maxBits)
		if node.parent.depth == maxBits {
			tooDeep++
		}
		if node.symbol >= 0 {
			lengths[node.symbol] = uint8(node.depth)
			leavesAt[node.depth]++
		}
	}
	if tooDeep > 0 {
		limitLengths(lengths, lightestFirst, leavesAt[:maxBits+1], tooDeep)
	}
}

// limitLengths makes room at the last level for the nodes that fell below it,
// and then gives the longest codes to the lightest symbols.
func limitLengths(lengths []uint8, lightestFirst []*subtree, leavesAt []int, tooDeep int) {
	last := len(leavesAt) - 1
	for ; tooDeep > 0; tooDeep -= 2 {
		depth := last - 1
		for leavesAt[depth] == 0 {
			depth--
		}
		leavesAt[depth]--
		leavesAt[depth+1] += 2
		leavesAt[last]--
	}
	depth := last
	for _, node := range lightestFirst {
		if node.symbol < 0 {
			continue
		}
		for leavesAt[depth] == 0 {
			depth--
		}
		leavesAt[depth]--
		lengths[node.symbol] = uint8(depth)
	}
}

// subtreeHeap has the lightest on top. container/heap breaks ties differently.
type subtreeHeap []*subtree

func (h subtreeHeap) noHeavier(i, j int) bool {
	if h[i].weight != h[j].weight {
		return h[i].weight < h[j].weight
	}
	return h[i].height <= h[j].height
}

func (h subtreeHeap) sink(i int) {
	for child := 2*i + 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) && h.noHeavier(child+1, child) {
			child++
		}
		if h.noHeavier(i, child) {
			return
		}
		h[i], h[child] = h[child], h[i]
		i = child
	}
}

// A headerItem is a header symbol with its extra bits.
type headerItem struct{ symbol, extra, extraBits int }

// writeZlibHeader writes what follows the type of a dynamic block.
func writeZlibHeader(w *bitWriter, c *codeLengths) {
	literals := trimZeros(c.literals[:])
	distances := trimZeros(c.distances[:])
	items := appendRuns(appendRuns(nil, literals), distances)
	var counts [headerSymbols]int
	for _, item := range items {
		counts[item.symbol]++
	}
	var lengths, ordered [headerSymbols]uint8
	chooseLengths(lengths[:], counts[:], maxHeaderBits)
	for i, symbol := range headerOrder {
		ordered[i] = lengths[symbol]
	}
	listed := max(len(trimZeros(ordered[:])), 4)

	w.write(uint64(len(literals)-firstLength), 5)
	w.write(uint64(len(distances)-1), 5)
	w.write(uint64(listed-4), 4)
	for _, length := range ordered[:listed] {
		w.write(uint64(length), 3)
	}
	var codes [headerSymbols]uint16
	assignCodes(codes[:], lengths[:])
	for _, item := range items {
		w.write(uint64(codes[item.symbol]), int(lengths[item.symbol]))
		w.write(uint64(item.extra), item.extraBits)
	}
}

func trimZeros(lengths []uint8) []uint8 {
	for len(lengths) > 0 && lengths[len(lengths)-1] == 0 {
		lengths = lengths[:len(lengths)-1]
	}
	return lengths
}

// appendRuns spells code lengths with the longest repeats that fit, from the left.
func appendRuns(items []headerItem, lengths []uint8) []headerItem {
	for i := 0; i < len(lengths); {
		length := lengths[i]
		run := 1
		for i+run < len(lengths) && lengths[i+run] == length {
			run++
		}
		item := headerItem{symbol: int(length)}
		switch {
		case length == 0 && run >= 11:
			run = min(run, 138)
			item = headerItem{repeatZeroLong, run - 11, 7}
		case length == 0 && run >= 3:
			item = headerItem{repeatZero, run - 3, 3}
		case i > 0 && lengths[i-1] == length && run >= 3:
			run = min(run, 6)
			item = headerItem{repeatPrevious, run - 3, 2}
		default:
			run = 1
		}
		items = append(items, item)
		i += run
	}
	return items
}
