package deflate

import "slices"

// Many Huffman codes are equally short. This file makes the choices that zlib,
// pigz and GNU gzip make among them, so that a patch needn't carry their blocks'
// headers. It is part of the patch format: no tie may ever be broken otherwise.

// zlibLengths returns the codes that zlib would choose for a block's tokens.
func zlibLengths(tokens []byte) (c codeLengths) {
	var firsts [firstParts]int
	var distances [distanceSymbols + 1]int
	for i := 0; i < len(tokens); {
		first, distance, size := splitToken(tokenAt(tokens, i))
		firsts[first]++
		distances[distanceSymbol[distance]]++
		i += size
	}
	var literals [literalSymbols]int
	literals[endOfBlock] = 1
	for first, count := range firsts {
		literals[spellings[first].symbol] += count
	}
	chooseLengths(c.literals[:], literals[:], maxCodeBits)
	chooseLengths(c.distances[:], distances[:distanceSymbols], maxCodeBits)
	return c
}

// A subtree is a node of a Huffman tree: its weight, its height and its number,
// from the high bits down. A leaf's number is its symbol.
type subtree uint64

func newSubtree(weight, height, number int) subtree {
	return subtree(weight)<<24 | subtree(height)<<16 | subtree(number)
}

func (s subtree) weight() int { return int(s >> 24) }
func (s subtree) height() int { return int(uint8(s >> 16)) }
func (s subtree) number() int { return int(uint16(s)) }

// noHeavier compares weights, and then heights.
func (s subtree) noHeavier(other subtree) bool { return s>>16 <= other>>16 }

// chooseLengths sets the length of each symbol's code from how often it occurs.
func chooseLengths(lengths []uint8, counts []int, maxBits int) {
	heap := make(subtreeHeap, 0, literalSymbols)
	highest := -1
	for symbol, count := range counts {
		if count > 0 {
			heap = append(heap, newSubtree(count, 0, symbol))
			highest = symbol
		}
	}
	for len(heap) < 2 { // some decoders need two codes
		symbol := 0
		if highest < 2 {
			highest++
			symbol = highest
		}
		heap = append(heap, newSubtree(1, 0, symbol))
	}
	for i := len(heap)/2 - 1; i >= 0; i-- {
		heap.sink(i, heap[i])
	}

	const firstInner = literalSymbols
	var parents, depths [2 * literalSymbols]int
	lightestFirst := make([]int, 0, len(parents)) // all nodes but the root
	for inner := firstInner; len(heap) > 1; inner++ {
		first := heap[0]
		last := heap[len(heap)-1]
		heap = heap[:len(heap)-1]
		heap.sink(0, last)
		second := heap[0]
		heap.sink(0, newSubtree(first.weight()+second.weight(), max(first.height(), second.height())+1, inner))
		parents[first.number()] = inner
		parents[second.number()] = inner
		lightestFirst = append(lightestFirst, first.number(), second.number())
	}

	var leavesAt [maxCodeBits + 1]int
	tooDeep := 0
	for _, node := range slices.Backward(lightestFirst) {
		depth := depths[parents[node]] + 1
		if depth > maxBits {
			depth = maxBits
			tooDeep++
		}
		depths[node] = depth
		if node < firstInner {
			lengths[node] = uint8(depth)
			leavesAt[depth]++
		}
	}
	if tooDeep > 0 {
		symbols := slices.DeleteFunc(lightestFirst, func(node int) bool { return node >= firstInner })
		limitLengths(lengths, symbols, leavesAt[:maxBits+1], tooDeep)
	}
}

// limitLengths makes room at the last level for the nodes that fell below it,
// and then gives the longest codes to the lightest symbols.
func limitLengths(lengths []uint8, lightestFirst, leavesAt []int, tooDeep int) {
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
	for _, symbol := range lightestFirst {
		for leavesAt[depth] == 0 {
			depth--
		}
		leavesAt[depth]--
		lengths[symbol] = uint8(depth)
	}
}

// subtreeHeap has the lightest on top. container/heap breaks ties differently.
type subtreeHeap []subtree

// sink puts s in place i, or as far below as it belongs.
func (h subtreeHeap) sink(i int, s subtree) {
	for child := 2*i + 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) {
			child += oneIf(h[child+1].noHeavier(h[child]))
		}
		if s.noHeavier(h[child]) {
			break
		}
		h[i] = h[child]
		i = child
	}
	h[i] = s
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
