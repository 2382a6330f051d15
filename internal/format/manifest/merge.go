package manifest

import "iter"

// MergeChanges joins two sequences that are in tree order. For each path it yields
// what choose makes of their changes to it, of which one may be zero.
func MergeChanges(first, second iter.Seq2[Change, error], choose func(first, second Change) Change) iter.Seq2[Change, error] {
	return sequence(func(emit func(Change) error) error {
		next, stop := iter.Pull2(second)
		defer stop()
		ahead, aheadErr, more := next()
		// catchUp emits second's changes before a path, or all of them for "".
		catchUp := func(path string) error {
			for more && aheadErr == nil && (path == "" || ComparePaths(ahead.Path, path) < 0) {
				if err := emit(choose(Change{}, ahead)); err != nil {
					return err
				}
				ahead, aheadErr, more = next()
			}
			return aheadErr
		}
		for c, err := range first {
			if err != nil {
				return err
			}
			if err := catchUp(c.Path); err != nil {
				return err
			}
			var other Change
			if more && ahead.Path == c.Path {
				other = ahead
				ahead, aheadErr, more = next()
			}
			if err := emit(choose(c, other)); err != nil {
				return err
			}
		}
		return catchUp("")
	})
}

// ChangesWithout yields the changes of first to the paths that second doesn't have. Both are in tree order.
func ChangesWithout(first, second iter.Seq2[Change, error]) iter.Seq2[Change, error] {
	merged := MergeChanges(first, second, func(first, second Change) Change {
		if second.Path != "" {
			return Change{}
		}
		return first
	})
	return func(yield func(Change, error) bool) {
		for c, err := range merged {
			if (c.Path != "" || err != nil) && !yield(c, err) {
				return
			}
		}
	}
}
