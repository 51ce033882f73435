package manifest

// PremieresPath is the list of the titles that seeders fetch before their release, as a
// JSON array beside the titles' directories. Package seed defines its entries.
const PremieresPath = "premieres.json"
