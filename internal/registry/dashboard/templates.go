package dashboard

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/object"
)

//go:embed assets
var assets embed.FS

// The page inlines both sources, so that it needs one request, and no node serves those of another release.
var (
	styleSource  = readAssets("page.css")
	scriptSource = readAssets("refresh.js", "login.js", "actions.js")
)

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{
	"formatBytes":    func(size int64) string { return humanize.Bytes(uint64(size)) },
	"formatCount":    formatCount,
	"formatDigest":   func(digest object.Digest) string { return digest.Hex()[:12] },
	"formatDate":     func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.DateTime + " MST") },
	"formatDuration": formatDuration,
	"formatPlural":   formatPlural,
	"getScript":      func() template.JS { return template.JS(scriptSource) },
	"getStyle":       func() template.CSS { return template.CSS(styleSource) },
}).ParseFS(assets, "assets/*.html"))

var contentSecurityPolicy = fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
	formatSourceHash(scriptSource), formatSourceHash(styleSource))

// readAssets concatenates embedded files.
func readAssets(names ...string) string {
	var source strings.Builder
	for _, name := range names {
		content, err := assets.ReadFile("assets/" + name)
		if err != nil {
			panic(err)
		}
		source.Write(content)
	}
	return source.String()
}

func formatSourceHash(source string) string {
	hash := sha256.Sum256([]byte(source))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

func formatCount(count int) string { return humanize.Comma(int64(count)) }

func formatPlural(count int, noun string) string {
	return formatCount(count) + " " + english.PluralWord(count, noun, "")
}

// formatDuration returns the two most significant units of seconds, such as "1 h 12 min".
func formatDuration(seconds int64) string {
	const minute, hour, day = 60, 3600, 24 * 3600
	formatUnits := func(major int64, majorName string, minor int64, minorName string) string {
		if remainder := seconds % major / minor; remainder > 0 {
			return fmt.Sprint(seconds/major, " ", majorName, " ", remainder, " ", minorName)
		}
		return fmt.Sprint(seconds/major, " ", majorName)
	}
	switch {
	case seconds >= day:
		return formatUnits(day, "d", hour, "h")
	case seconds >= hour:
		return formatUnits(hour, "h", minute, "min")
	case seconds >= minute:
		return formatUnits(minute, "min", 1, "s")
	default:
		return fmt.Sprint(seconds, " s")
	}
}

// replaceControlCharacter keeps a robot's text from hiding characters, or reordering the text around it. HTML escaping does not.
func replaceControlCharacter(character rune) rune {
	isInvisible := unicode.IsControl(character) && !unicode.IsSpace(character)
	if isInvisible || (character > unicode.MaxASCII && unicode.Is(unicode.Bidi_Control, character)) {
		return unicode.ReplacementChar
	}
	return character
}
