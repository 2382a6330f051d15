package store

import (
	"cmp"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// assemble makes the store's parts, once its files are open.
func (s *Store) assemble(reserve *disk.Reserve) {
	const tableEntryBytes = 128 // with its slots, and room to grow
	budget := int(cmp.Or(s.options.MemoryBudget, 32<<20))
	tableLimit := budget / 4 / tableEntryBytes // as much again may be frozen

	s.changeGate = &changeGate{index: s.index, wake: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
	s.entryTable = &entryTable{
		gate: s.changeGate, log: s.log, index: s.index, refs: s.refs, keepsPrivate: s.options.TakesUploads, refetches: s.options.Refetches,
		damage: damage{changed: make(chan struct{}), supplied: s.urgent}, arrivals: map[object.ID][]chan<- object.ID{},
		shelved:  map[object.ID]bool{},
		keptBack: keptBack{ids: loadShortIDs(s.catalog, keptBackPrefix)},
	}
	s.objectReader = &objectReader{
		gate: s.changeGate, entries: s.entryTable, index: s.index, refs: s.refs,
		budget: budget, warmer: indexWarmer{limit: warmShare * int64(budget), due: make(chan struct{}, 1)},
	}
	s.diskSpace = &diskSpace{
		entries: s.entryTable, options: s.options, minPack: s.minPack, dir: s.dir, index: s.index, catalog: s.catalog, refs: s.refs,
		reserve: reserve,
	}
	s.leaser = &leaser{gate: s.changeGate, entries: s.entryTable, space: s.diskSpace, catalog: s.catalog}
	s.packWriter = &packWriter{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, packDir: s.packDir, index: s.index,
		catalog: s.catalog, entriesChanged: func() { s.checkpointSoon() },
	}
	s.checkpointer = &checkpointer{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter,
		minPack: s.minPack, log: s.log, packDir: s.packDir, index: s.index, tableLimit: tableLimit,
	}
	s.discloser = &discloser{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, checkpoints: s.checkpointer, index: s.index, refs: s.refs,
		unmarked: map[object.ID]bool{}, marking: map[object.ID]bool{}, ended: make(chan struct{}), broughtBy: newBroughtBy(), named: newNamed(),
	}
	s.refCounter = &refCounter{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, checkpoints: s.checkpointer,
		discloser: s.discloser, log: s.log, index: s.index, refs: s.refs, helpers: make(chan struct{}, parallelism()-1),
	}
	s.compactor = &compactor{
		gate: s.changeGate, entries: s.entryTable, space: s.diskSpace, writer: s.packWriter, checkpoints: s.checkpointer,
		minPack: s.minPack,
	}
	pieces := loadPieces(reservedCatalog{s.catalog, reserve})
	s.entryTable.pieces = pieces
	s.withholder = &withholder{
		pieces: pieces, expired: &expiredObjects{entries: s.entryTable, reader: s.objectReader, pieces: pieces, index: s.index, refs: s.refs},
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, options: s.options, index: s.index, refs: s.refs,
	}
	s.refCounter.withholder = s.withholder
	s.eraser = &eraser{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter,
		checkpoints: s.checkpointer, counter: s.refCounter, compactor: s.compactor, withholder: s.withholder, index: s.index,
		catalog: s.catalog, refs: s.refs,
	}
	s.recoverer = &recoverer{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, writer: s.packWriter, checkpoints: s.checkpointer,
		counter: s.refCounter, compactor: s.compactor, eraser: s.eraser, log: s.log, packDir: s.packDir, index: s.index,
		refs: s.refs, summaryDir: s.dir.Sub(summaryDirName),
	}
	s.collector = &collector{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter,
		checkpoints: s.checkpointer, counter: s.refCounter, compactor: s.compactor, withholder: s.withholder, eraser: s.eraser,
		recoverer: s.recoverer, options: s.options, log: s.log, dir: s.dir, packDir: s.packDir, index: s.index, refs: s.refs,
	}
	s.scrubber = &scrubber{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter,
		compactor: s.compactor, recoverer: s.recoverer, log: s.log, index: s.index, catalog: s.catalog, refs: s.refs,
	}
	s.summarizer = &summarizer{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter, log: s.log, dir: s.summaryDir,
	}
	s.defragmenter = &defragmenter{
		gate: s.changeGate, entries: s.entryTable, reader: s.objectReader, space: s.diskSpace, writer: s.packWriter,
		checkpoints: s.checkpointer, compactor: s.compactor, log: s.log, index: s.index, refs: s.refs,
	}

	s.packs.finished.Size = s.options.OpenPacks
	s.SetDiskLimit(s.options.DiskLimit)
	s.SetKeepFree(s.options.KeepFree)
	s.nodes = manifest.NewCache(s.objectReader, budget/2)
	s.forgetBases(nil)
}
