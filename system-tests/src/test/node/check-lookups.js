// Usage: check-lookups.js LOOKUP_SERVER KEY. The key has two events in its 60 s window.
const assert = require('node:assert/strict');
const {createClient} = require('redis');

async function checkClient(protocolVersion) {
  const [server, key] = process.argv.slice(2);
  const client = await createClient({url: `redis://${server}`, RESP: protocolVersion, name: 'test'}).connect();
  const answers = await Promise.all(Array.from({length: 1000}, () => client.get(key)));
  assert.ok(answers.every((answer) => JSON.parse(answer).count_60s === 2));
  assert.equal((await client.hGetAll(key)).count_60s, '2');
  assert.deepEqual(await client.hmGet(key, ['count_60s', 'absent']), ['2', null]);
  await assert.rejects(client.set(key, '1'), /read-only/);
  await client.close();
}

checkClient(2).then(() => checkClient(3));
