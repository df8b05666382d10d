// Package sitefault tests, one fault at a time, how a site of real agent processes finishes an update. Each
// robot has its own network namespace and filesystem, so the tests require root.
package sitefault
