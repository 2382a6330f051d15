package indexfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
)

const sqliteMagic = "SQLite format 3\x00"

var errSQLite = errors.New("its SQLite database is damaged")

// IsMadeFrom reports whether an rpm database says that it was made from the XML list with a hash.
// createrepo_c writes that to its first table, which spares unpacking the rest.
func IsMadeFrom(database *Plain, sum string) bool {
	const firstPages = 16 << 10
	start, _ := io.ReadAll(io.LimitReader(database, firstPages)) // what can't be read is judged in full
	return len(sum) >= MD5.hexLength() && bytes.HasPrefix(start, []byte(sqliteMagic)) && bytes.Contains(start, []byte(sum))
}

// parseDatabase reads the table "packages" of the form that yum prefers. The file's pages are in no order, so it holds them all.
func parseDatabase(plain *Plain, visit func(*File)) (info Info, _ error) {
	info.Recognized = true
	db, err := loadDatabase(plain)
	if err != nil {
		return info, err
	}
	var root int
	var columns []string
	err = db.rows(1, 0, func(row []string) {
		if len(row) == 5 && row[0] == "table" && row[1] == "packages" {
			root, _ = strconv.Atoi(row[3]) // no page has the number 0
			columns = columnsOf(row[4])
		}
	})
	if err != nil {
		return info, err
	}
	if !slices.Contains(columns, "location_href") {
		return info, errors.New("its SQLite database has no table of packages")
	}
	var file File
	return info, db.rows(root, 0, func(row []string) {
		value := func(column string) []byte {
			if at := slices.Index(columns, column); at >= 0 && at < len(row) {
				return []byte(row[at])
			}
			return nil
		}
		file.reset()
		file.Name, file.Size = value("location_href"), info.size(value("size_package"))
		if algorithm, known := rpmHashes[string(value("checksum_type"))]; known {
			file.setSum(algorithm, value("pkgId"))
		}
		if len(value("location_base")) == 0 && !isURL(file.Name) {
			visit(&file)
		}
	})
}

// maxColumns is four times what the table has.
const maxColumns = 100

func columnsOf(createTable string) (names []string) {
	_, list, _ := strings.Cut(createTable, "(")
	for _, definition := range strings.SplitN(list, ",", maxColumns) {
		name, _ := cutWord([]byte(definition))
		names = append(names, strings.Trim(string(name), "\"`"))
	}
	return names
}

// A database is a file of SQLite.
type database struct {
	pages   [][]byte // without the bytes that each reserves
	visited []bool   // each page has one use, so a second visit is a loop
	payload scratch
}

func loadDatabase(plain *Plain) (*database, error) {
	const headerBytes, leastUsable = 100, 480
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(plain, header); err != nil {
		return nil, cutOff(err)
	}
	size := int(header[16])<<8 | int(header[17])<<16 // where 1 stands for 65,536
	usable := size - int(header[20])
	if !bytes.HasPrefix(header, []byte(sqliteMagic)) || usable < leastUsable {
		return nil, errSQLite
	}
	db, all := &database{payload: scratch{meter: plain.meter}}, io.MultiReader(bytes.NewReader(header), plain)
	for plain.meter.Take(size) == nil {
		page := make([]byte, size)
		if _, err := io.ReadFull(all, page); err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		db.pages = append(db.pages, page[:usable])
	}
	db.visited = make([]bool, len(db.pages))
	return db, plain.meter.Err()
}

func (db *database) visit(number int) ([]byte, error) {
	if number < 1 || number > len(db.pages) || db.visited[number-1] {
		return nil, errSQLite
	}
	db.visited[number-1] = true
	return db.pages[number-1], db.payload.meter.Err()
}

// rows visits those beneath a page of a table's tree. A number is given in decimal.
func (db *database) rows(number, depth int, visit func([]string)) error {
	const interior, leaf, maxDepth = 5, 13, 20
	page, err := db.visit(number)
	if err != nil {
		return err
	}
	header := cursor{rest: page}
	if number == 1 {
		header.take(100)
	}
	kind := header.integer(1)
	header.take(2)
	cells := header.integer(2)
	header.take(3)
	if (kind != interior && kind != leaf) || depth > maxDepth {
		return errSQLite
	}
	if kind == interior {
		err = db.rows(header.integer(4), depth+1, visit)
	}
	for ; cells > 0 && err == nil; cells-- {
		cell := cursor{rest: page}
		cell.take(header.integer(2))
		switch {
		case header.short || cell.short:
			err = errSQLite
		case kind == interior:
			err = db.rows(cell.integer(4), depth+1, visit)
		default:
			err = db.row(cell, len(page), visit)
		}
	}
	return err
}

// row reads a leaf's cell, whose end may lie in a chain of other pages.
func (db *database) row(cell cursor, usable int, visit func([]string)) error {
	size := cell.varint()
	cell.varint() // the row's id
	if size > maxRecord {
		return errTooLong
	}
	if err := db.payload.need(3 * size); err != nil {
		return err
	}
	local := size
	if most, least := usable-35, (usable-12)*32/255-23; size > most {
		if local = least + (size-least)%(usable-4); local > most {
			local = least
		}
	}
	payload := slices.Clone(cell.take(local))
	for len(payload) < size && !cell.short {
		page, err := db.visit(cell.integer(4))
		if err != nil {
			return err
		}
		cell = cursor{rest: page}
		payload = append(payload, page[4:min(len(page), 4+size-len(payload))]...)
	}
	values, whole := valuesOf(payload)
	if cell.short || !whole {
		return errSQLite
	}
	visit(values)
	return nil
}

func valuesOf(payload []byte) (values []string, whole bool) {
	types, body := cursor{rest: payload}, cursor{rest: payload}
	body.take(types.varint())
	for bodySize := len(body.rest); len(types.rest) > bodySize && len(values) < maxColumns; {
		value := ""
		switch kind := types.varint(); {
		case kind >= 12:
			value = string(body.take((kind - 12) / 2))
		case kind == 8 || kind == 9:
			value = strconv.Itoa(kind - 8)
		case kind >= 1 && kind <= 7:
			var number [8]byte
			digits := body.take([...]int{1, 2, 3, 4, 6, 8, 8}[kind-1])
			copy(number[len(number)-len(digits):], digits)
			value = strconv.FormatUint(binary.BigEndian.Uint64(number[:]), 10)
		}
		values = append(values, value)
	}
	return values, !types.short && !body.short
}

// A cursor reads a page. Past its end it reads nothing.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(count int) (taken []byte) {
	if count < 0 || count > len(c.rest) {
		c.rest, c.short = nil, true
		return nil
	}
	taken, c.rest = c.rest[:count], c.rest[count:]
	return taken
}

func (c *cursor) integer(size int) (n int) {
	for _, b := range c.take(size) {
		n = n<<8 | int(b)
	}
	return n
}

// varint reads seven bits a byte, highest first. A number too large to be a size comes out as one that is refused.
func (c *cursor) varint() (n int) {
	for i := range 9 {
		b := c.integer(1)
		if n = min(n, maxRecord/16)<<7 | b&0x7f; b < 0x80 || i == 8 {
			break
		}
	}
	return n
}
