package arith

// MakeTable returns length zero entries. It writes them, because an untouched page that is read
// and then written causes two page faults.
func MakeTable[Entry any](length int) []Entry {
	table := make([]Entry, length)
	requestHugePages(table)
	clear(table)
	return table
}
