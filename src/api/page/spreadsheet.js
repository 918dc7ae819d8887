// Writes a workbook (ECMA-376). A spreadsheet reads the CSV field 007 as a number and =1+1 as a formula, but a
// workbook gives each cell a type.
const XML_DECLARATION = '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>';
const SCHEMA_URL = "http://schemas.openxmlformats.org";
const SPREADSHEET_TYPE = "application/vnd.openxmlformats-officedocument.spreadsheetml";

const CRC32_TABLE = Uint32Array.from({ length: 256 }, (_, byte) =>
  Array.from({ length: 8 }).reduce((value) => value & 1 ? value >>> 1 ^ 0xedb88320 : value >>> 1, byte));
const computeCrc32 = (bytes) => ~bytes.reduce((value, byte) => CRC32_TABLE[(value ^ byte) & 0xff] ^ value >>> 8, ~0);

// Each field is [size in bytes, value], and is stored little-endian.
function packFields(...fields) {
  return Uint8Array.from(fields.flatMap(([size, value]) => Array.from({ length: size }, (_, index) => value >>> 8 * index)));
}

// The parts of a ZIP file whose members are not compressed.
function packZipFile(textByName) {
  const [members, directory] = [[], []];
  const sumSizes = (parts) => parts.reduce((sum, part) => sum + part.length, 0);
  for (const entry of Object.entries(textByName)) {
    const [name, data] = entry.map((text) => new TextEncoder().encode(text));
    // The needed version, flags, method, time, date (1980-01-01), checksum, sizes, and the sizes of name and extra field.
    const header = [[2, 20], [2, 0], [2, 0], [2, 0], [2, 0x21], [4, computeCrc32(data)], [4, data.length], [4, data.length],
                    [2, name.length], [2, 0]];
    directory.push(packFields([4, 0x02014b50], [2, 20], ...header, [2, 0], [2, 0], [2, 0], [4, 0], [4, sumSizes(members)]), name);
    members.push(packFields([4, 0x04034b50], ...header), name, data);
  }
  const count = Object.keys(textByName).length;
  return [...members, ...directory,
          packFields([4, 0x06054b50], [4, 0], [2, count], [2, count], [4, sumSizes(directory)], [4, sumSizes(members)], [2, 0])];
}

function formatCell(value) {
  if (typeof value === "number") return `<c><v>${value}</v></c>`;
  // XML cannot hold most control characters, so the format escapes them as _xHHHH_, and likewise such a text itself.
  const text = value
    .replace(/_(?=x[0-9a-fA-F]{4}_)|[\0-\x08\x0b-\x1f\ufffe\uffff]/g,
             (character) => `_x${character.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}_`)
    .replace(/[&<>]/g, (character) => `&#${character.charCodeAt(0)};`);
  return `<c t="inlineStr"><is><t xml:space="preserve">${text}</t></is></c>`;
}

// `rows` has arrays of numbers and strings. Returns a Blob.
function createWorkbook(rows) {
  const formatRelationship = (type, target) =>
    `${XML_DECLARATION}<Relationships xmlns="${SCHEMA_URL}/package/2006/relationships">` +
    `<Relationship Id="rId1" Type="${SCHEMA_URL}/officeDocument/2006/relationships/${type}" Target="${target}"/></Relationships>`;
  const namespace = `xmlns="${SCHEMA_URL}/spreadsheetml/2006/main"`;
  return new Blob(packZipFile({
    "[Content_Types].xml": `${XML_DECLARATION}<Types xmlns="${SCHEMA_URL}/package/2006/content-types">` +
      '<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>' +
      `<Override PartName="/xl/workbook.xml" ContentType="${SPREADSHEET_TYPE}.sheet.main+xml"/>` +
      `<Override PartName="/xl/worksheets/sheet1.xml" ContentType="${SPREADSHEET_TYPE}.worksheet+xml"/></Types>`,
    "_rels/.rels": formatRelationship("officeDocument", "xl/workbook.xml"),
    "xl/workbook.xml": `${XML_DECLARATION}<workbook ${namespace} xmlns:r="${SCHEMA_URL}/officeDocument/2006/relationships">` +
      '<sheets><sheet name="Cycles" sheetId="1" r:id="rId1"/></sheets></workbook>',
    "xl/_rels/workbook.xml.rels": formatRelationship("worksheet", "worksheets/sheet1.xml"),
    "xl/worksheets/sheet1.xml": `${XML_DECLARATION}<worksheet ${namespace}><sheetFormatPr defaultColWidth="26" defaultRowHeight="15"/>` +
      `<sheetData>${rows.map((row) => `<row>${row.map(formatCell).join("")}</row>`).join("")}</sheetData></worksheet>`,
  }), { type: `${SPREADSHEET_TYPE}.sheet` });
}
