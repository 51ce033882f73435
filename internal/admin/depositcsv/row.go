package depositcsv

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/payword"
)

// The indexes of columnNames. The required columns come first.
const (
	accountColumn = iota
	amountColumn
	classColumn
	referenceColumn
	disputableColumn
	expiresColumn

	requiredColumnCount = disputableColumn
)

var columnNames = [...]string{"account", "amount", "class", "reference", "disputable", "expires"}

// similarNames matches the synonyms and misspellings of each optional column.
var similarNames = [len(columnNames)]*regexp.Regexp{
	disputableColumn: regexp.MustCompile(`d[ie]s?pu?t[aei]|disput|dis(up|pua)|dsiput|charge.?back|reversible|refundable`),
	expiresColumn: regexp.MustCompile(`e[xs]?pi[re][eyas]|expir|exp(ri|ry|res$|er[ey]s?$)|exipr|epxir|until|deadline|lifetime|validity|valid.?(to|thr|til|for)|` +
		`(^|[^a-z])(exp|ttl)([^a-z]|date|$)|^ends?.?(date|time|at|on)?$`),
}

var (
	// roundedNumber matches what a spreadsheet saves for a number of 12 digits or more.
	roundedNumber = regexp.MustCompile(`^-?\d([.,]\d+)?[eE]\+\d+$`)
	// errorValue matches what a spreadsheet saves for a formula that failed.
	errorValue = regexp.MustCompile(`^(#N/A|#NAME\?|#(REF|VALUE|NUM|NULL|SPILL|CALC|ERROR|DIV/0)!|#{3,}|Err:\d{3})$`)
	// formattedNumber matches a number with any sign, separators, exponent and currency symbol.
	formattedNumber = regexp.MustCompile(`^[-+(\p{Sc}\p{Zs}]*\d[\d.,'\p{Zs}]*(E\+\d+)?[)\p{Sc}]*$`)
	// digitGroup matches what follows a comma inside a number.
	digitGroup = regexp.MustCompile(`^\d{2,3}(\.\d+)?$`)
)

// layout is what a header says about the rows below it.
type layout struct {
	// positions holds the field index of each of columnNames, or -1.
	positions  [len(columnNames)]int
	fieldCount int
	delimiter  rune
	options    Options
	// stableWord is the last first word of a reference that cannot start a date.
	stableWord string
}

func normalizeNames(header []string) (names []string) {
	for _, name := range header {
		names = append(names, strings.Replace(strings.ToLower(strings.TrimSpace(name)), "expires_at", "expires", 1))
	}
	return names
}

func (o Options) listRequiredNames() []string {
	if o.HasInvoices {
		return []string{"account", "amount", "reference"}
	}
	return columnNames[:requiredColumnCount]
}

func (o Options) hasRequiredColumns(header []string) bool {
	names := normalizeNames(header)
	return !slices.ContainsFunc(o.listRequiredNames(), func(name string) bool { return !slices.Contains(names, name) })
}

func parseHeader(header []string, delimiter rune, options Options) (layout, error) {
	names, result := normalizeNames(header), layout{fieldCount: len(header), delimiter: delimiter, options: options}
	for column, name := range columnNames {
		result.positions[column] = slices.Index(names, name)
		if slices.Contains(names[result.positions[column]+1:], name) {
			return result, fmt.Errorf("the header has the column %s twice", name)
		}
	}
	for column := requiredColumnCount; column < len(columnNames) && !options.HasInvoices; column++ {
		if index := slices.IndexFunc(names, similarNames[column].MatchString); index >= 0 && result.positions[column] < 0 {
			return result, fmt.Errorf("the column %q would be ignored; name it %s, or remove it", header[index], columnNames[column])
		}
	}
	if options.HasInvoices && result.positions[classColumn] >= 0 {
		return result, errors.New("the header has the column class, so the file holds deposits and not invoices")
	}
	return result, nil
}

func (l *layout) getField(fields []string, column int) string {
	if column == classColumn && l.options.HasInvoices {
		return payword.Cash.String()
	}
	if position := l.positions[column]; position >= 0 && position < len(fields) {
		return strings.TrimSpace(fields[position])
	}
	return ""
}

func parseClass(text string) (class payword.Class, err error) {
	err = class.UnmarshalText([]byte(strings.ToLower(strings.TrimSpace(text))))
	return class, err
}

// hasDepositFields reports whether fields are a deposit, possibly an invalid one, and not a title
// line.
func (l *layout) hasDepositFields(fields []string) bool {
	hasClass := slices.ContainsFunc(fields, func(field string) bool {
		_, err := parseClass(field)
		return err == nil
	})
	return len(fields) >= requiredColumnCount-1 && (hasClass || formattedNumber.MatchString(l.getField(fields, amountColumn)))
}

func (l *layout) parseRow(fields []string) (admin.Deposit, error) {
	if len(fields) > l.fieldCount {
		return admin.Deposit{}, fmt.Errorf("the row has %d fields, but the header has %d; write amounts without separators", len(fields), l.fieldCount)
	}
	deposit, err := l.parseDeposit(fields)
	if err == nil {
		err = l.checkAmountIsWhole(fields)
	}
	return deposit, err
}

// checkAmountIsWhole refuses a row that is also valid if its amount continues in
// the next field, as 5,000 does.
func (l *layout) checkAmountIsWhole(fields []string) error {
	amount, next := l.getField(fields, amountColumn), l.positions[amountColumn]+1
	if l.delimiter != ',' || len(amount) > 3 || next == len(fields) || !digitGroup.MatchString(strings.TrimSpace(fields[next])) {
		return nil
	}
	if _, err := l.parseDeposit(slices.Concat(fields[:next], fields[next+1:])); err != nil {
		return nil
	}
	return fmt.Errorf("%s,%s may be one amount or two fields; write amounts without separators, and put a column of text after amount", amount, fields[next])
}

func (l *layout) parseDeposit(fields []string) (deposit admin.Deposit, err error) {
	for column, name := range columnNames[:requiredColumnCount] {
		if err := checkText(l.getField(fields, column)); err != nil {
			return deposit, fmt.Errorf("%s %w", name, err)
		}
	}
	deposit.Account, deposit.Reference = l.getField(fields, accountColumn), l.getField(fields, referenceColumn)
	if err := l.checkReferenceIsStable(deposit.Reference); err != nil {
		return deposit, err
	}
	for _, column := range []int{accountColumn, referenceColumn} {
		if text := l.getField(fields, column); !l.options.HasExactNumbers && mayBeRounded(text) {
			return deposit, fmt.Errorf("%s %q has only zeros after digit %d, so a spreadsheet may have rounded it; "+
				"export the file again, or pass --exact-numbers if no spreadsheet has saved it", columnNames[column], text, spreadsheetPrecision)
		}
	}
	if deposit.Amount, err = ParseAmount(l.getField(fields, amountColumn)); err != nil {
		return deposit, err
	}
	if deposit.Class, err = parseClass(l.getField(fields, classColumn)); err != nil {
		return deposit, err
	}
	if deposit.Disputable, err = parseDisputable(l.getField(fields, disputableColumn), l.options.Disputable); err != nil {
		return deposit, err
	}
	deposit.ExpiresAt = l.options.ExpiresAt
	if text := l.getField(fields, expiresColumn); text != "" && !l.options.HasInvoices {
		if deposit.ExpiresAt, err = ParseExpiry(text); err != nil {
			return deposit, err
		}
	}
	return deposit, deposit.Validate()
}

// checkText returns an error whose text follows the name of the column.
func checkText(text string) error {
	switch {
	case text == "":
		return errors.New("is empty")
	case isPlainText(text):
	case strings.Trim(text, `"'“”〃`) == "":
		return fmt.Errorf("%q is a ditto mark; write the value in each row", text)
	case !utf8.ValidString(text):
		return fmt.Errorf(`%q is not UTF-8; save the file as "CSV UTF-8"`, text)
	case strings.ContainsFunc(text, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) }):
		// The padding of a fixed-width export would otherwise make it another account or reference.
		return fmt.Errorf("%q has a control character; remove it", text)
	case strings.ContainsFunc(text, isInvisibleVariant) && !formattedNumber.MatchString(text):
		return fmt.Errorf("%+q has a special space or an invisible character, as text copied from a web page does; type it again", text)
	case strings.Contains(text, "+") && roundedNumber.MatchString(text):
		return fmt.Errorf("%q was rounded by a spreadsheet; format the column as text", text)
	case (text[0] == '#' || text[0] == 'E') && errorValue.MatchString(text):
		return fmt.Errorf("%q is a spreadsheet's error value; correct that cell", text)
	case strings.HasPrefix(text, `="`):
		return fmt.Errorf("%q is a spreadsheet formula; save its value instead", text)
	}
	return nil
}

// isPlainText reports whether text has only the characters of an ordinary ID or mail address. None of the patterns of
// checkText matches such a text, and trying them would take a sixth of the time to read a file.
func isPlainText(text string) bool {
	for index := range len(text) {
		character := text[index]
		isLetter := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
		if !isLetter && (character < '0' || character > '9') && strings.IndexByte("-_.@", character) < 0 {
			return false
		}
	}
	return true
}

// isInvisibleVariant reports whether character looks like an ordinary space or like nothing. It would
// make a name that looks the same another account or reference. Joiners are part of some scripts.
func isInvisibleVariant(character rune) bool {
	return character > unicode.MaxASCII && strings.ContainsRune("\u00a0\u00ad\u2007\u2009\u200b\u202f\u2060\ufeff", character)
}

func parseDisputable(text string, allDisputable bool) (bool, error) {
	switch strings.ToLower(text) {
	case "":
		return allDisputable, nil
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0":
		if allDisputable {
			return false, fmt.Errorf("disputable is %q, which contradicts --disputable", text)
		}
		return false, nil
	}
	return false, fmt.Errorf("disputable is %q, expected true, false or nothing", text)
}

// ParseAmount parses a number of micro-credits. It accepts no separators,
// because "1.000" is one or one thousand, depending on the locale.
func ParseAmount(text string) (int64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("amount %q is not a whole number of micro-credits from 0 to 2^63-1, written without separators", text)
	}
	return int64(amount), nil
}

// ParseExpiry parses a time in RFC 3339, or a date, which means its start in UTC.
func ParseExpiry(text string) (time.Time, error) {
	for _, format := range []string{time.RFC3339, time.DateOnly} {
		if expiry, err := time.Parse(format, text); err == nil && !expiry.IsZero() {
			return expiry, nil
		}
	}
	return time.Time{}, fmt.Errorf("expiry %q is not a date like 2027-04-01 or a time like 2027-04-01T00:00:00+02:00", text)
}
