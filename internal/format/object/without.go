package object

// Without returns items, once each, less those in other. It tells them apart by their IDs.
func Without[S ~[]T, T any](items, other S, idOf func(T) ID) (rest S) {
	seen := make(map[ID]bool, len(other))
	for _, item := range other {
		seen[idOf(item)] = true
	}
	for _, item := range items {
		if id := idOf(item); !seen[id] {
			seen[id] = true
			rest = append(rest, item)
		}
	}
	return rest
}
