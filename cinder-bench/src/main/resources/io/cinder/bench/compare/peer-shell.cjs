// Usage: node peer-shell.cjs clickhouse|duckdb DIRECTORY
// Runs one SQL statement per input line in an embedded database, and answers each with one JSON array of rows.
const fs = require("node:fs");
const readline = require("node:readline");

const engines = {
  async clickhouse(directory) {
    const configFile = `${directory}/config.xml`;
    fs.writeFileSync(configFile, "<clickhouse><send_crash_reports><enabled>false</enabled></send_crash_reports></clickhouse>");
    const session = new (require("chdb").Session)(directory, { connectionArgs: [`--config-file=${configFile}`] });
    return async (sql) => session.query(sql, "JSONCompactStringsEachRow").split("\n").filter(Boolean).map(JSON.parse);
  },

  async duckdb(directory) {
    const settings = { autoinstall_known_extensions: "false", autoload_known_extensions: "false" };
    const instance = await require("@duckdb/node-api").DuckDBInstance.create(`${directory}/peer.duckdb`, settings);
    const connection = await instance.connect();
    return async (sql) => (await connection.runAndReadAll(sql)).getRows().map((row) => row.map(String));
  },
};

async function main([engineName, directory]) {
  const executeStatement = await engines[engineName](directory);
  for await (const sql of readline.createInterface({ input: process.stdin })) {
    console.log(JSON.stringify(await executeStatement(sql)));
  }
}

main(process.argv.slice(2));
