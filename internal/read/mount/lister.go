package mount

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// Once walkingLists of a block's folders have been listed, someone is taken to
	// be walking the tree. The next few blocks are then listed for them, or many if
	// they have come through such blocks.
	walkingLists = 8
	fewBlocks    = 4
	manyBlocks   = 64

	listingAtOnce = 8
	watchedLists  = 16 * manyBlocks
	plansAtOnce   = 4
)

// lister runs ahead of whoever walks the tree. A walker waits for this process
// twice for each folder and once for each symlink, and the kernel takes neither
// unasked. So the lister has [ListAhead] ask for them, several at a time.
type lister struct {
	dir      string // where the mount is
	ahead    bool   // whether it runs ahead, or only serves the evictor
	planning errgroup.Group

	writing sync.Mutex
	out     io.Writer

	mu    sync.Mutex
	lists *simplelru.LRU[uint64, int] // by block; walkingLists once it is taken care of
}

func newLister(dir string, out io.Writer) *lister {
	l := &lister{dir: dir, out: out, ahead: out != nil}
	l.lists, _ = simplelru.NewLRU[uint64, int](watchedLists, nil) // fails only for a size below 1
	l.planning.SetLimit(plansAtOnce)
	return l
}

// noteList notes that a folder is being listed.
func (l *lister) noteList(dir inode) {
	if !l.ahead {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	here := dir.number() / blockRanks
	lists, _ := l.lists.Get(here)
	if lists == walkingLists { // so listing ahead never leads to more
		return
	}
	l.lists.Add(here, lists+1)
	if lists+1 < walkingLists {
		return
	}
	ahead := uint64(fewBlocks)
	if behind, _ := l.lists.Peek(here - 1); behind == walkingLists {
		ahead = manyBlocks
	}
	var blocks []uint64
	for block := here + 1; block <= here+ahead && block*blockRanks&rankMask <= dir.root.Count; block++ {
		if lists, _ := l.lists.Get(block); lists < walkingLists {
			l.lists.Add(block, walkingLists)
			blocks = append(blocks, block)
		}
	}
	l.planning.TryGo(func() (err error) {
		for i := 0; i < len(blocks) && err == nil; i++ {
			err = l.send(dir.top(), blocks[i]*blockRanks&rankMask, func(e ranked) bool { return e.Kind != manifest.File })
		}
		return err
	})
}

// send names the wanted entries among a block of ranks.
func (l *lister) send(root inode, from uint64, wanted func(ranked) bool) error {
	if !l.ahead {
		return nil
	}
	type folder struct {
		path string
		last uint64 // of the ranks beneath it
	}
	open := []folder{{l.folderOf(root.session.Root().Version), root.Count}}
	var batch []byte
	err := root.ranks.visit(root.ranked, from, from+blockRanks, true, func(e ranked) error {
		named := e.rank >= from && wanted(e)
		if !named && e.Kind != manifest.Dir {
			return nil
		}
		for len(open) > 1 && open[len(open)-1].last < e.rank {
			open = open[:len(open)-1]
		}
		path := open[len(open)-1].path + e.Name
		if e.Kind == manifest.Dir {
			path += "/"
			open = append(open, folder{path, e.rank + e.Count})
		}
		if named {
			batch = append(append(batch, path...), 0)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.write(batch)
}

func (l *lister) folderOf(version uint64) string {
	return l.dir + "/v/" + strconv.FormatUint(version, 10) + "/"
}

func (l *lister) write(batch []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	_, err := l.out.Write(append(batch, 0))
	return err
}

// ListAhead does what a mount writes to its [Options.Lister], until that ends: it
// lists each path that ends in a slash, and reads any other as a file or a symlink. A NUL
// ends each path, and an empty one a batch. Only the kernel keeps the answers.
//
// It must run in another process. One that was killed while waiting for its own
// answer could never exit.
func ListAhead(in io.Reader) {
	var batches errgroup.Group
	batches.SetLimit(listingAtOnce)
	defer func() { _ = batches.Wait() }()
	var batch []string
	for paths := bufio.NewReader(in); ; {
		path, err := paths.ReadString(0)
		if err != nil {
			return
		}
		path = path[:len(path)-1]
		if path != "" {
			batch = append(batch, path)
			continue
		}
		full := batch
		batch = nil
		batches.Go(func() error {
			discard := make([]byte, 128<<10)
			for _, path := range full {
				touch(path, discard)
			}
			return nil
		})
	}
}

// aheadFlag marks the files that [ListAhead] opens, so that reading ahead never leads to
// more. It means nothing for a file that is only read, so no other program gives it.
const aheadFlag = syscall.O_SYNC

func isAhead(flags uint32) bool { return flags&aheadFlag == aheadFlag }

// touch leaves any error for the walker to meet.
func touch(path string, discard []byte) {
	fd, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_CLOEXEC|aheadFlag, 0)
	if err != nil {
		_, _ = syscall.Readlink(path, discard)
		return
	}
	defer syscall.Close(fd)
	read := syscall.Read
	if strings.HasSuffix(path, "/") {
		read = syscall.ReadDirent
	}
	for n := 1; n > 0; {
		n, _ = read(fd, discard)
	}
}
