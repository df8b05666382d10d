// Package compatibility tests that the wisp binary opens the data of every release, and refuses unknown versions.
package compatibility
